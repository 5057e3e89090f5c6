# A move truncated the unread input of a client that had reset

An independent tester, a model, found it. The server read 5,360 of 300,000 bytes, and then the reset. After a FIN, the server's next write lost the input in the same way.

**Cause.** The target wrote the input to a temporary peer, and ended that at once, which discarded its send queue.

**Fix.** The input goes directly into the program's receive queue with `TCP_REPAIR`, and the peer starts at the sequence number after it. Waiting for an empty send queue was rejected: it depends on the window's growth and on pacing. There is no cost.

**Test.** `case_unread_input_of_ended_connections` in `crates/splice-image/tests/images`.
