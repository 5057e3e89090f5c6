# A request in an unread `POST` body kept its forged address

Found by an independent tester, a model.

**Symptom.** Python's `http.server` parsed the body that its handler had not read as the next request, with the client's `X-Forwarded-For`.

**Cause.** The rewriter passed every body unchanged.

**Fix.** It classifies the first line of a body of known length. If a request line has arrived with the head, the request gets `Connection: close`, and the body passes.
If such a line arrives later, a proxy's header after it resets the client.

**Rejected.** `Connection: close` for every body costs each client its connection. Scanning whole bodies resets uploads of logs and traces.
So a handler that reads a part of a body, and keeps the connection, can still meet a hidden request.

**Test.** `claim_in_a_body_that_starts_as_a_request_closes_or_resets_the_connection`.
