# `--forward` gave remote clients the trust of loopback

An independent tester of known issues, a model, found it. Redis in protected mode accepted a remote `SET`.

**Cause.** The sidecar connected from a loopback address.

**Fix.** It connects from the host's address on the route to control, also to a server that is bound to loopback.

**Cost.** A route lookup for each connection. A server that admits only local clients, such as Redis without a password,
now refuses Splice's. The server cannot tell that from its refusal of strangers, so no fix keeps both.

**Test.** `test_forwarded_server_does_not_take_remote_clients_for_local_ones`.
