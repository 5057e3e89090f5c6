# What the fixes of 0.4.0 cost

Each pair of builds alternated three times on an otherwise idle AMD EPYC virtual machine with 32 vCPUs, with affinity, seed 1 and the
newer build's generator. All 42 runs were valid, passed every gate and had no wrong byte. Cells list the three runs in order, in ms at p99.

| workload | build | stall | bystanders | recovery |
|---|---|---|---|---|
| `production` | 0.3.0 | 25, 24, 24 | 25, 19, 20 | |
| | `e89663c` | 18, 20, 20 | 17, 20, 17 | |
| That, later | 0.3.0 | 35, 24, 24 | 23, 23, 22 | |
| | `234e417` | 36, 34, 22 | 22, 24, 20 | |
| `production-host-loss` | 0.3.0 | 283, 188, 108 | 166, 93, 79 | 872, 459, 614 |
| | `e89663c` | 975, 815, 684 | 243, 136, 79 | 508, 537, 549 |
| That, later | 0.3.0 | 182, 224, 226 | 170, 101, 101 | 1,106, 778, 721 |
| | `7f9d523` | 561, 725, 387 | 138, 141, 65 | 553, 602, 590 |
| `production-gateway-loss` | 0.3.0 | 46, 46, 44 | 45, 33, 32 | Infinite |
| | `7f9d523` | 45, 69, 42 | 45, 66, 38 | Infinite |
| `one-machine-all-failures` | 0.3.0 | 22, 22, 22 | 20, 19, 16 | Infinite |
| | `1c4a698` | 281, 268, 259 | 18, 15, 13 | Infinite |
| `one-machine-busy` | 0.3.0 | 34, 14, 13 | 45, 11, 12 | |
| | `1c4a698` | 14, 16, 25 | 16, 16, 33 | |

- **Protected moves are the one large cost.** The target holds its output during a whole copy to its replica. It also slept for
  batching after each 128 KiB. `1561640` removed that sleep, between the two pairs of `production-host-loss`, and the median fell from 815 to 561.
  The ranges overlap, and other commits lie between them. `one-machine-all-failures` ran before that change.
- The storm's stall was lower than that of 0.3.0 in the first pair, and higher in the second. The second's ranges overlap, so three runs show neither a gain nor a loss.
- The gateways' CPU time for each message did not change: 23.4 against 23.5 µs in `production`, and 22.4 against 23.0 with lost gateways.
- A recovery is infinite if over 1% of the affected clients had no replacement connection that was served by the end of the run. That happens on both
  builds where gateways are killed for good. The cause is the workload's clients. In a traced run with 4,000 connections and one of four gateways
  killed, all 36 such clients used QUIC, and none had dialed again. A dead gateway sends a QUIC client nothing, and these clients give up only on an unanswered echo
  request. By the profiles' rates, about 9% send none in the remaining 40 s; 11% were seen. Each of the 952 clients that dialed was served within 92 ms.
- **The two workloads that failed on many machines pass at a tenth of their size, on 0.3.0 too.** So these runs do not show that
  [those failures](fleet-runs.md) are fixed. Loopback has neither the lossy network nor the contended hosts that accompanied them. Larger sizes were not tried.
