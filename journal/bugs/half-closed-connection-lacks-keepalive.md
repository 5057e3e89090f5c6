# A half-closed outbound connection never got its keepalive options

Found by an independent tester, a model.

**Symptom.** A program sent a request, called `shutdown(SHUT_WR)`, and hung when the destination vanished.

**Cause.** The sidecar reads the options 1 to 2 s after `connect`, and a finished stream carries no datagram.

**Fix.** After the FIN, the notice travels as the payload of `Credit(0)`, which a gateway of release 0.5.0 ignores. Reading the options before
each FIN was rejected, because it would scan the program's descriptors for every short connection.

**Test.** `test_keepalive_detects_a_vanished_destination_after_a_move`.
