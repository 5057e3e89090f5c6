# A move handed the input of a refused or closed QUIC connection to a Go service

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** Clients without a token connected during a forced drain, and the target stored their posts. A client that
was closed for a wrong password ran one more command if its stream was older than the last move. `HandleOpen` ran for
the streams of a refused session.

**Cause.** The snapshot listed the queues in a map's order, so a stream's events could precede its connection's open. A
stream's connection was known only in the process that had seen its `Open`.

**Fix.** The snapshot has the connections' opens first, omits closed input, and marks the `Open` of a refused stream. An
`Open` stays queued until its connection's open handler has ended. The library reads `StreamConnection`, and exports it
for closed streams.

**Cost.** A refused stream gets no `HandleClose`, as it gets no `HandleOpen`.

**Test.** `refusals_test.go` and `TestInputOfARefusedConnectionIsDiscarded`.
