# A public address ended up on no machine, or on two

**Found by** an independent tester, a model.

**Symptom.** After a plain reboot, the gateway's address served nobody for good, and `status` listed no problem. After a target's crash in its hook, or the loss of the hook's reply, both machines kept the address.

**Cause.** Nothing recorded who should have an address, and nothing ran the hook outside an evacuation.

**Fix.** The map has an owner for each address, and gateways reconcile with it: see [the decision](../movable-address-owners.md), with the rejected options and the costs.
`status` lists `address_unserved`. An evacuation that fails after it has offered its addresses says that the outcome is unknown.

**Test.** `tests/test_movable_addresses.py`, and `movable_ips.rs` in `splice-map`.
`test_address_of_two_gateways_does_not_move_to_a_third` relied on the duplicate's staying, so it now stops the source's helper until it has seen the refusal.
