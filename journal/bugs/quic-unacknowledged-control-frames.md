# A QUIC client that acknowledged nothing grew a gateway without bound

Found by an independent stress tester, a model. 32 connections that only reset streams took 82 MiB in 30 s.

**Cause.** Each reset queued a `STOP_SENDING` in quinn, behind a full congestion window.
`RETIRE_CONNECTION_ID` does the same with `NEW_CONNECTION_ID`.

**Fix.** The gateway counts those frames and address changes until the client acknowledges a packet and
quinn's queue is empty. Past 1,024, plus two for each permitted stream, the connection fails as a protocol
error. A client that waits for its stream limit to be announced stays below that.

**Cost.** None.

**Test.** `test_client_that_acknowledges_no_control_frames_is_closed`.
