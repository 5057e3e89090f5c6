# An idle QUIC connection delayed a forwarded server's restart by 5 s

An independent tester, a model, found it. After the server's exit with status 0, the instance stayed although its only client had no stream.

**Cause.** The sidecar waits until its clients have all output, and nothing ended a QUIC connection or a UDP flow.

**Fix.** It finishes them 100 ms after the exit, which leaves time for the server's last datagrams. Each closes once its streams have ended.

**Test.** `test_idle_quic_connection_ends_cleanly_at_the_exit_of_its_server` in `tests/test_forward.py`.
