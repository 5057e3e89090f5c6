# A player whose flow was not recorded reached the next match

**Found by** an independent tester, a model.

**Symptom.** A gateway crashed just after a flow began, or the flow began while control was unreachable. The port changed its owner, and the new owner answered that player.

**Cause.** The change of owner did not wait for the last report of each gateway.

**Fix.** [Accounts and quarantines](../udp-owner-changes.md), which has the rejected options and the cost.

**Test.** `udp_owner_simulation.rs` in `splice-map`, and `test_player_that_control_never_learned_of_stays_out`. The crash test of `test_udp_owners.py` no longer waits for `service create` while a gateway is down, because the port now waits for that gateway. Its checks are unchanged. `test_stale_gateway_gives_no_former_player_to_the_next_match` expected the port to pass on at once beside a gateway that is cut off. It now waits for the quarantine, and has a further player that only that gateway knows.
