# A Go move lost a player's queued replies, which it took for a shared pool

An independent tester of the clients and libraries, a model, found it. The exemption of pools had caused it.

- Symptom: a match had `white, black *player`, each with a `chan *bytes.Buffer` that a ticker flushes. The replies never arrived.
- Cause: every such channel that a variable reached outside a collection counted as a pool.
- Fix: the path to a pool must also lead through no struct with a connection in one of its fields.
- Cost: a real pool in such a struct refuses moves again.
- Test: `test_queue_beside_a_connection_is_no_pool`, which failed first.
