# Figures of release 0.3.0

Commit `9057726` alternated with release 0.2.0 (`cd4dd64`) three times, with default settings and one generator, that of `9057726`.
Each build was its `--node-binary` and `--service-binary`. The machine was an otherwise idle 32-vCPU AMD EPYC VM with Linux 6.18 and 20,000
descriptors for each process. A list gives every run in order. [Performance](../docs/performance.md) has the other figures.

## Beside other proxies

`splice bench peers --cases CASE --step-ms 300`, with steps of 1,000 ms for bulk and new connections. Two cases ran at a time, on cores 0 to 14
and 16 to 30. The peers ran with 0.3.0, and on TLS their order changed in each round. No run was contended: the vCPUs waited at most 2 s in a round.
None had a wrong byte or a late generator. Rates are thousands of messages a second on one core. A ratio divides medians.

| TLS | 0.2.0 | 0.3.0 | HAProxy | nginx | over 0.2.0 | over the better peer |
|---|---|---|---|---|---|---|
| Chat, affinity | 84, 77, 104 | 95, 91, 77 | 35, 31, 30 | 44, 28, 34 | 1.09 | 2.71 |
| Game, affinity | 153, 113, 147 | 135, 113, 104 | 46, 48, 37 | 37, 38, 40 | 0.77 | 2.48 |
| Echo, affinity | 123, 153, 113 | 99, 113, 104 | 44, 38, 40 | 42, 32, 38 | 0.84 | 2.59 |
| Chat, spread | 62, 59, 80 | 77, 84, 62 | 34, 34, 34 | 42, 35, 37 | 1.24 | 2.09 |
| Game, spread | 70, 77, 95 | 95, 73, 70 | 48, 38, 40 | 52, 38, 40 | 0.96 | 1.83 |
| Echo, spread | 73, 73, 67 | 95, 84, 70 | 46, 38, 46 | 40, 54, 42 | 1.14 | 1.83 |
| `hot_echo` | 160, 153, 167 | 118, 167, 174 | 50, 54, 38 | 57, 46, 57 | 1.04 | 2.95 |
| `sparse_echo` | 64, 54, 52 | 62, 54, 54 | 38, 38, 42 | 38, 44, 40 | 1.00 | 1.35 |
| Bulk, Gbit/s | 6.07, 6.16, 6.69 | 6.04, 6.25, 5.84 | 4.45, 4.57, 3.99 | 5.13, 4.23, 4.17 | 0.98 | 1.36 |
| New connections a second | 3,560; 4,418; 4,330 | 4,820; 5,090; 4,191 | 448; 320; 320 | 556; 532; 437 | 1.11 | 9.06 |
| Bytes per idle connection | 5,281; 5,291; 5,283 | 5,286; 5,248; 5,246 | 62,489; 62,346; 61,242 | 71,007; 71,230; 71,142 | 0.99 | 0.08 |

| `--quic` | 0.2.0 | 0.3.0 | quinn relay | over 0.2.0 | over the relay |
|---|---|---|---|---|---|
| Chat, affinity | 40, 67, 46 | 57, 54, 54 | 28, 18, 30 | 1.19 | 1.92 |
| Chat, spread | 50, 37, 38 | 50, 34, 38 | 24, 19, 24 | 1.00 | 1.61 |
| Bulk, Gbit/s | 3.32, 3.55, 3.51 | 3.38, 3.65, 3.01 | 2.67, 3.74, 2.07 | 0.96 | 1.27 |
| New connections a second | 2,846; 3,016; 3,238 | 3,596; 4,020; 3,774 | 1,430; 1,431; 1,532 | 1.25 | 2.64 |
| Bytes per idle connection | 16,556; 16,493; 16,494 | 15,516; 15,624; 15,576 | 62,227; 62,202; 62,241 | 0.94 | 0.25 |

A time limit on each round cut three cases short. `room_broadcast` had 123, 118 and 77 on 0.2.0, and 113 in one run of 0.3.0, beside HAProxy's 38 and nginx's 40.
`game_ticks` had 160, 153 and 167 on 0.2.0, and 147 and 160 on 0.3.0, beside HAProxy's 48 and 40 and nginx's 44 and 37. QUIC's game with affinity ran only on 0.2.0: 91, 91 and 84.
