# A gateway's pause closed a QUIC connection with `backlog_overflow`

Reproduced from the journal by an independent tester of known limits, a model. A service opened 500 streams a
second, and the gateway was paused for 12 s.

**Cause.** The 6,000 opens arrived at once, before the client could raise its stream limit. The failure also
dropped the client's unread input.

**Fix.** More than 4,096 streams may wait as long as the client accepts one every 5 s, up to 65,536 and within
the budget. The failure follows the input. An open no longer scans the whole queue. Credit for opens was
rejected, because `open_stream` would fail in services that do not expect it.

**Cost.** A stalled client holds those streams for 5 s.

**Test.** `test_burst_of_service_streams_reaches_a_client_that_accepts_them` and
`test_client_that_accepts_no_streams_fails_after_its_input`.
