# A full send buffer dropped the gateway's own response or `close_notify`

An independent tester of the gateway, a model, found it. Slow readers got a FIN without the 404 of their pipelined
request.

**Cause.** A short write of the response and an incomplete `finish` were ignored.

**Fix.** The stream retains those bytes, and the connection stays until they are delivered.

**Cost.** None.

**Test.** `test_rejection_follows_a_response_that_fills_the_send_buffer`.
