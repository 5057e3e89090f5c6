# A UDP service beside remaining QUIC sockets was reported as served

**Found by** an independent tester, a model.

**Symptom.** With `reuse_port`, `service create` succeeded, but no client got a reply until the last QUIC client of that port had left.

**Cause.** The socket joined the QUIC sockets' group, whose steering program never selects it.

**Fix.** The bind fails with a reason while an overlapping QUIC listener is open, as it does without `reuse_port`, and is retried.

**Test.** `test_port_with_remaining_quic_clients_is_not_reported_as_served`.
