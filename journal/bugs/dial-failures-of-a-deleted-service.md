# A test counted the dial failures of a deleted service

**Symptom.** At a load average of 120, `test_moves_need_no_source_port_per_client` found 2 in `link_failures_total{reason="dial"}`, and expected 0.

**Wrong guess.** We suspected the moves: a gateway that redials a source which has exited. But a service's first link failure is always logged,
and the gateway logged none between that test's start and its end.

**Cause.** The module's tests share one gateway, and four earlier ones delete a service to which it has a link. The agent and the gateway learn of a
deletion independently. A late gateway first sees the link close, redials, and is refused. That is correct, because until then a deletion looks
like a crash.

| experiment | dial failures |
|---|---|
| 16 deletions, with no pause | 0 |
| 3 deletions, with the gateway paused for 0.3 s at each | 2 |
| The test's 200 moves, afterwards on the same gateway | no further one |

**Fix.** The test reads the counter before it creates its services, and still allows no failure of its own.
