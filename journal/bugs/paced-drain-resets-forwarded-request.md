# `--close-over` reset a forwarded request after 0.1 s

An independent tester of the gateway, a model, found it. A POST to a server behind `sidecar --forward` did not get its 4
s.

**Cause.** Such an instance sees only bytes, and truncates a stream at the first drain request.

**Fix.** The gateway sends no drain request before its timeout while a response has not begun, or has a known length.

**Cost.** None.

**Test.** `test_paced_drain_waits_for_a_forwarded_response`.

A forwarded WebSocket got a reset for the same reason. The sidecar now follows its server's frames, and sends status 1012
between two: `test_paced_drain_closes_a_forwarded_websocket_with_status_1012`.
