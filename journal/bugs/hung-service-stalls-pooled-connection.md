# A hung service stalled another service's request for 10 s

An independent tester of the gateway, a model, found it. A server blocked after its complete response.

**Cause.** The connection waited until the service closed its stream.

**Fix.** With further input from the client, that wait ends after 250 ms. Ending it at once would give every healthy
forwarded server a reset in place of its own close.

**Cost.** A server that takes longer to close gets a reset after the FIN.

**Test.** `test_service_that_hangs_after_its_response_releases_the_connection`.
