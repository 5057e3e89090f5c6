# A forwarded nginx no longer trusted the PROXY header

An independent tester of the gateway's fixes, a model, found it. With `set_real_ip_from 127.0.0.1`, it reported the host's address.

**Cause.** The sidecar connected from the host's address also when it sent the header.

**Fix.** With `--proxy-protocol` it connects from loopback. The header has the client's address.

**Cost.** None.

**Test.** `test_forwarded_server_does_not_take_remote_clients_for_local_ones`.
