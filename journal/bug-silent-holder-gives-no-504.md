# One request to a paused holder turned every later 504 into a 502 after a minute

An independent tester of the gateway, a model, found it. The request was sent before the link timed out.

**Cause.** Its client counted as established, and later clients stall beside those.

**Fix.** A request whose `Open` is unacknowledged does not count. That request itself still waits for `tunnel_ms`.
Giving it 504 too was tried, and failed the simulator's check of P2: only the acknowledgement may be lost, and a request
that has reached its service must survive the outage.

**Cost.** None.

**Test.** `unacknowledged_request_does_not_count_as_an_established_client`.
