# Behind ECMP, an uncordon left outbound connections off, and a predecessor reset moved QUIC clients

Found by an independent tester of evacuations, a model. Each cause was found by reading, and then shown in the lab beside a control case.

| case | cause | fix |
|---|---|---|
| A gateway is evacuated, and uncordoned without a restart. Once the others are gone, each outbound connect hangs. | Only a restart, or becoming a target, cleared the evacuation's target. A gateway with only shared addresses returns without either. | An uncordon clears it, unless the gateway is a target, whose new legs must still wait. |
| A silent QUIC client is evacuated, and its first gateway restarts. Its next packet reaches a third gateway that has a predecessor, and gets a stateless reset. | The ID of an unknown registration may be the gateway's own earlier one, so a matching process index sent it to the predecessor. That has no owner search. | Such an ID waits for the search, which also covers a predecessor of release 0.4.0. A replaced process resets nothing on a shared address. |
| A UDP flow that is under 500 ms old at its batch loses datagrams. An existing test failed intermittently. | Its mark as ownerless outlived the export, so the worker gave them to the evacuation's router, which drops those of shared addresses. | A batch removes the marks of its flows. |

**Cost.** On a shared address, the clients of a predecessor from an earlier registration need a search twice a second, and stall while a gateway is silent.

**Still open.** A rollback to 0.4.0 resets a moved client that still has its first IDs, because that release routes only by the ID's bytes.
Refusing the rollback was rejected: one client that never retires its IDs could then block it.

**What did not fail.** aioquic clients with blocked flow control in both directions, 400 queued streams, a pending close, key updates, ID changes and NAT rebinding,
through chains of upgrades and evacuations. Successors with lower stream limits or `buffer_mib`. An instance of 0.4.0, and failovers during an upgrade.

**Tests.** `tests/test_shared_address_outbound.py`, `tests/test_shared_address_new_flows.py` and `tests/test_shared_address_datagrams.py`.
