# About 16 full, paused QUIC streams block their connection's other streams

Found by a fixer of the gateway, a model, as the remainder of [a fix](quic-paused-stream-blocked-connection.md). Chromium shows it
too: a request passes 12 paused uploads, and waits beside 20 until they are resumed. Nothing is lost. **It is still open.**

**Cause.** Credit cannot be withdrawn, and quinn gives every stream the same window, fixed at the handshake. A client may have 512
streams, so independence at 512 KiB each takes 256 MiB, the gateway's whole default budget. A connection gets 8 MiB.

**Attempt.** A smaller stream window. These are three uploads of 2 MiB by aioquic with 50 ms of delay, on a debug build.

| stream window | echo beside 20 paused streams | beside 250 | upload |
|---|---|---|---|
| 512 KiB (kept) | no | no | 0.58 to 0.59 s |
| 128 KiB | yes | no | 1.09 to 1.14 s |
| 12 KiB | yes | yes | 9.27 to 9.35 s |

128 KiB passes the test, but only moves the limit. 12 KiB ends the bug, but holds every upload to 230 kB/s on that path. Both were undone.

These were rejected after reading quinn-proto 0.11.19, the newest release, and not built:

| option | obstacle |
|---|---|
| Change the window at run time | There is no API. [Pull request 2582](https://github.com/quinn-rs/quinn/pull/2582) proposes one. |
| Lower `MAX_STREAM_DATA` before encryption | quinn sends the next one only after 64 KiB are read, so a smaller window deadlocks. 512 such windows take 32 MiB. |
| Read a paused stream into another buffer | Each read grants the stream more credit. |
| Stop a paused stream at the limit | Backpressure would lose data. |

**Later fix.** [A patch of quinn](../quinn-patches.md), tested by `test_many_paused_streams_leave_credit_for_another`.
