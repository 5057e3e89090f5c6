# A gateway that was powered off after its evacuation put UDP ports into quarantine

Found by an independent tester, a model. It was a regression of [the accounts](../udp-owner-changes.md), and never released.

**Symptom.** `gateway evacuate` succeeded and the source was killed. The next match on a reused port got no player for 67 s, at every gateway. Release 0.5.0 took 0.07 s.

**Cause.** Only a shutdown sent a final account, so each owner change waited for the evacuated gateway.

**Fix.** Before an evacuation succeeds, the source stops admitting flows and commits an account with `is_evacuated`. The map treats it as stopped until its next account.
A first datagram, a cancellation, or a check as another gateway's target revokes the exemption. The gateway admits flows again once control has committed that,
and its workers have applied that version, which follows each owner change that did not wait for it.

**Rejected.** A final account cannot be revoked. Clearing the flag with the next flow's report would relay that flow first, and a crash in between would hide its player.

**Cost.** An evacuation takes one more report, and at most 3 s without a quorum. The return takes up to 1.3 s and needs a quorum. A cancellation and a target wait for it, for at most 3 s.
If a gateway gets clients again in another way, it drops their datagrams for that time. A gateway that is upgraded, restarted or checked as a target after its evacuation is awaited again.

**Test.** `test_port_passes_on_after_an_evacuated_gateway_is_killed`, `test_evacuated_gateway_admits_flows_as_a_target`, and
`evacuated_gateway_delays_no_port_and_admits_no_flow_until_it_is_awaited_again` in `splice-map`.
