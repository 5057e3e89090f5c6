# Most of the gateway's suspected resets and memory growth showed no broken promise

A reader of the journal, a model, listed them. Another model tried each once on a debug build. Its own clusters had
`buffer_mib = 16`. These short runs cannot exclude the rare cases.

| suspicion | attempt | result |
|---|---|---|
| The lobby resets a new match's player | `bench matches --lobby --count 1500 --rate 50` | **Reproduced**: one connection was refused, and its retry succeeded. The cause was not traced again. P1 lets a gateway with a stale map refuse a new client. |
| New clients are reset although no instance has seen them | 40 clients dialled during holder pauses of 2 s and 8 s | All were served. A link outage was not tried. |
| QUIC handshakes time out on lossy paths | 200 aioquic handshakes with 25% loss each way and 40 ms of delay | All completed. The earlier rate was 15 in 300,000, which this cannot show. Overload was not tried. |
| A crashed gateway's sockets outlive it | Five restarts directly after SIGKILL | Each served a client. That predecessors end with their successor is a stated limit. |
| HTTP heads and QUIC windows together exceed the pool | 2,000 incomplete heads of 15 KB, and 120 paused QUIC streams with 500 KB each | The heap grew by 6.7 MiB. |
| Idle QUIC connections escape the budget | 200 connections | 17 KiB each. Per-connection state is stated to be outside the budget. |
| A gateway grows with its uptime | 15,000 connections and seven moves in 70 s | The heap grew by 20 KiB. No long soak was run. |

A later fixer, a model, tried two of the remaining three on real processes.

| suspicion | attempt | result |
|---|---|---|
| QUIC fragments hide index entries | 30 connections with 12,000 fragments each, with and without an upload | **Reproduced**, and [open](quic-fragments-escape-budget.md). |
| An adapter's unforced move closes a client with 1012 | A Node connection listener that throws on the target after 100 ms or 700 ms, or succeeds after 700 ms | **Reproduced** as docs/adapters.md states: the first refused the move, the second closed its client, and the third kept it. A longer wait only moves that limit, because the pause ends after 1 s. ASGI was not tried. |
| The early `H` for a half-closed HTTP client | An independent tester, a model, compared open and half-closed clients for ten kinds of reply. | No difference. The reset in a rollback to release 0.2.0 is [deliberate](../http-failures.md#upgrades). |
