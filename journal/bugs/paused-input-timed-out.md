# The gateway discarded a closed client's input while its service had paused the stream

Found by a model that compared the manual's pages: sdk.md promised all input before a reset, and the
guarantees excepted a pause of 10 s. QUIC input was discarded after `linger_ms`.

**Cause.** The SDK resumes a paused stream that has failed. But the failure waited at the gateway, behind
input that had no credit, so the SDK learned of it only when the gateway had discarded that input.

**Fix.** At the timeout the gateway sends a resume request, `Credit(0)` with the payload 2, and repeats it
every 10 s. The SDK then resumes the stream like a failed one. The gateway gives up only if the
instance takes nothing for another `linger_ms`, as a hung process does. Waiting without a request was
rejected: a service that never resumes would never learn that its client is gone.

**Cost.** An SDK of release 0.3.0 ignores the request, and learns of such a reset 60 s later than before.

**Second bug.** A service that hung for 70 s lost the rest of a departed client's input, and got a reset. A lost link has the tunnel
timeout instead, so this took a hung process behind a live sidecar, or a pause under release 0.3.0.

A build without the limit was tried and undone. It delivered everything after the hang: the limit lost 95,153 bytes. But
200 clients that uploaded to a hung service and left then kept 200 descriptors of the gateway, against none with the limit. Clients that retry
would exhaust a gateway for all its services, against P8. By reading, its shutdown would also never end, and a paused service of
release 0.3.0 would never learn that its client has left. A limit on the number of such clients would solve only the first of these.

**Second fix.** That limit was enough after all: a shutdown has timeouts of its own, and reports the loss. An overdue client is now charged its unread
bytes to a `FinalInputBudget`, and stays. A minimum charge bounds the descriptors, and a service gets only half of what is left. Copying the input to the
heap would free the descriptor, but was not built: the frozen upgrade format has no layout for a client without a socket, and QUIC would need a second mechanism.

**Test.** `test_paused_service_gets_all_acknowledged_input_before_a_reset` and
`test_paused_uploads_of_a_failed_connection_are_resumed`, and `test_hung_service_gets_the_last_input_of_departed_clients`.
