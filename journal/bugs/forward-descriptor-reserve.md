# Idle clients took the descriptors of a `--forward` sidecar's links

An independent tester of overload, a model, found it. A readdress failed, and a client of another gateway was reset.

**Cause.** Relays could use every descriptor.

**Fix.** A sixteenth of them, at least 64, is reserved.

**Cost.** That many fewer clients.

**Test.** `test_clients_leave_descriptors_for_a_readdress`.
