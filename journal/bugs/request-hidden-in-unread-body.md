# A request in an unread `POST` body kept its forged address

Found by an independent tester, a model.

**Symptom.** Python's `http.server` parsed the body that its handler had not read as the next request, with the client's `X-Forwarded-For`.

**Cause.** The rewriter passed every body unchanged.

**Fix.** It classifies the first line of a body of known length. If a request line has arrived with the head, the request gets `Connection: close`, and the body passes.

**A wrong first fix.** It also scanned a body whose first line resembled a request line, and reset the client at a proxy's header. The tester's upload
`See https://example.com/report`, `Client IP: ...` then failed on every retry. A pasted request cannot be told from a hidden one, so no body is scanned now.

**Rejected.** `Connection: close` for every body costs each client its connection. Scanning whole bodies resets uploads of logs and traces.
So a handler that leaves a body unread, and keeps the connection, can still meet a hidden request, if the client sends the body after the head.

**Test.** `body_passes_unchanged_and_closes_the_connection_only_if_it_starts_as_a_request`.
