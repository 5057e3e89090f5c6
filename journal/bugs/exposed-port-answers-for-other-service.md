# After a move, an exposed port answered for another service

Found by an independent tester, a model.

**Symptom.** The target's host had another service with the same `--expose`. The move completed, and the port reached that service.

**Cause.** The target bound the port only after its activation, and retried for good.

**Fix.** The target fails the attempt at the image's first part if the address is in use. It skips that check on the holder's own machine, where the holder has the port.

**Not covered.** A first start or a takeover on such a host still only warns in the instance's log.

**Test.** `test_exposed_port_moves_despite_a_client_but_not_onto_another_program`.
