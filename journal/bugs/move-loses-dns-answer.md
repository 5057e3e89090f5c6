# A move lost a DNS answer that was in flight

**Symptom.** A handler waited 2.5 s for a resolver, and after a move it got no answer until its own timeout.

**Cause.** The answer went to the source's host. A move waited only 1 s for it, and only for port 53.

| option | result |
|---|---|
| Wait for the resolver's whole timeout | One dead resolver then refuses every move. |
| The source forwards late answers | It has no channel to the target after the release, and its host may be shutting down. |
| **The target repeats the unanswered queries** | A standard query has no effect, and resolvers ignore a second answer. A move no longer waits for DNS. |

A query is recognized by its content, at any port. One that was answered after the freeze began is repeated too, because the answer may have missed the image.
Other datagrams are not repeated, because they may have an effect.

**Test.** `test_dns_query_is_answered_after_moves`.
