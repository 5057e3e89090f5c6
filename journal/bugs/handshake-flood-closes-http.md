# One source's unfinished handshakes closed established HTTP connections

An independent tester of the gateway, a model, found it. Requests with heads above 1 KiB stalled for 10 s and got no
response.

**Cause.** An incomplete head counted as a new handshake, which waits for a signature slot and can be displaced.

**Fix.** A reused connection stays outside the handshake limit, and no HTTP head waits for a signature slot.

**Cost.** None. The budget still bounds the heads.

**Test.** `test_unfinished_handshakes_displace_no_request`.
