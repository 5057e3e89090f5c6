# `--forward` gave remote clients the trust of loopback

An independent tester of known issues, a model, found it. Redis in protected mode accepted a remote `SET`.

**Cause.** The sidecar connected from a loopback address.

**Fix.** For a server that listens on every address, it connects from the host's address on the route to control. A
server that is bound to loopback still sees local clients: it has no other kind, and the manual's example depends on
that.

**Cost.** A route lookup for each connection.

**Test.** `test_forwarded_server_does_not_take_remote_clients_for_local_ones`.
