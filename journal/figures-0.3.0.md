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

**The fleet cases miss their targets** of 3.5 with affinity and 2.4 with spread. No median rate is below the better peer's, although QUIC's bulk
was 0.98 of the relay's in one round. Neither median of idle memory is above 0.2.0's.

## A second series

Three more rounds ran on cores 16 to 30 of another such VM, while the capacity searches below used cores 0 to 15. The vCPUs waited at most 1.3 s in a round.
The peers ran with both builds. Their runs with 0.3.0 follow the semicolon, and give the ratio.

| TLS | 0.2.0 | 0.3.0 | HAProxy | nginx | over 0.2.0 | over the better peer |
|---|---|---|---|---|---|---|
| `room_broadcast` | 70, 113, 95 | 99, 84, 77 | 25, 38, 31; 48, 38, 38 | 25, 38, 35; 34, 34, 37 | 0.88 | 2.18 |
| `game_ticks` | 129, 141, 141 | 141, 91, 123 | 38, 34, 35; 27, 37, 34 | 40, 32, 38; 40, 40, 48 | 0.88 | 3.08 |

Game and echo with affinity had been slower than on 0.2.0, so they were repeated, also with a smaller [latency budget](latency-budget.md).
Semicolons separate the rounds. The time limit omitted one echo run of 0.2.0.

| with affinity | game | median | echo | median |
|---|---|---|---|---|
| 0.2.0 | 129, 108, 108, 153; 108, 135, 118, 141; 153, 108, 118, 147 | 123 | 108, 135, 129, 147; 141, 99, 123; 104, 135, 129, 99 | 129 |
| 0.3.0 | 123, 99; 123, 135; 113, 141 | 123 | 77, 129; 108, 95; 77, 99 | 97 |
| 0.3.0, `latency_budget_us = 2000` | 118, 91; 108, 147; 123, 129 | 121 | 113, 135; 123, 118; 129, 95 | 121 |

The game's 0.77 did not recur. **Echo with affinity is a regression:** 0.84 times 0.2.0's rate in the first series, and 0.75 here. With the smaller budget it is 0.94.
In the first series its highest passing rate used 85% to 89% of the core, against 95% to 100%. So the default budget of 6 ms probably reaches the
limit of 10 ms at p99 before the core is full.

## Capacity

`splice bench capacity experiments/production-short.toml --steering affinity --gateway-cores 1 --start 0.095 --max-runs 6 --seed SEED`.
Each round had two searches at once, on eight cores each. A step passes with a stall p99 of at most 25 ms. All ended with `gateway_cpu`, and none had a wrong result.

| build | seed | connections: stall p99, ms | capacity | messages a second |
|---|---|---|---|---|
| 0.2.0 | 32 | 9,501: 12.4; 14,253: 75.3; 11,639: 19.3; 12,878: 28.2; 12,243: 29.7 | 11,639 | 51,082 |
| 0.2.0 | 33 | 9,501: 12.0; 14,253: 123.9; 11,639: 13.8; 12,878: 22.4; 13,548: 60.9 | 12,878 | 56,928 |
| 0.3.0 | 32 | 9,501: 25.0; 14,253: 100.9; 11,639: 62.7, 16.8; 12,878: 31.5; 12,243: 14.3 | 12,243 | 53,724 |
| 0.3.0 | 33 | 9,501: 8.9; 14,253: 50.9; 11,639: 24.8; 12,878: 33.3; 12,243: 35.1, 17.4 | 12,243 | 54,117 |
| 0.2.0 | 34 | 9,501: 18.3; 14,253: 52.5†; 11,639: 20.4; 12,878: 22.3; 13,548: 34.6 | 12,878 | 56,851 |
| 0.2.0 | 35 | 9,501: 10.2; 14,253: 20.9; 21,378: resets; 17,456: 868.4†; 15,773: 92.7; 14,993: 140.3 | 14,253 | 62,903 |
| 0.3.0 | 34 | 9,501: 12.2; 14,253: 62.7; 11,639: 87.6; 10,516: 45.1; 9,996: 11.6 | 9,996 | 44,879 |
| 0.3.0 | 35 | 9,501: 17.7; 14,253: 44.3; 11,639: 24.2; 12,878: 109.6; 12,243: 27.9 | 11,639 | 52,033 |
| 0.2.0 | 36 | 9,501: 9.2; 14,253: 15.2; 21,378: resets; 17,456: 139.3; 15,773: 255.0†; 14,993: 47.4 | 14,253 | 61,785 |
| 0.2.0 | 37 | 9,501: 6.2; 14,253: 75.8; 11,639: 20.2; 12,878: 22.1; 13,548: 51.2 | 12,878 | 56,533 |
| 0.3.0 | 36 | 9,501: 11.8; 14,253: 28.4; 11,639: 18.4; 12,878: 30.6; 12,243: 16.6 | 12,243 | 53,849 |
| 0.3.0 | 37 | 9,501: 16.6; 14,253: 50.2; 11,639: 24.3; 12,878: 25.1; 12,243: 17.0 | 12,243 | 54,228 |

† Also invalid: under 99% of the load was offered.

| at 9,501 connections | 0.2.0 | 0.3.0 | ratio |
|---|---|---|---|
| Gateway µs per message | 21.5, 21.9, 21.3, 21.0, 20.3, 20.2 | 19.1, 17.6, 18.6, 19.4, 17.3, 17.4 | 0.86 |
| Instance µs per message | 24.4, 24.4, 24.3, 22.6, 21.8, 21.2 | 21.1, 18.5, 22.0, 21.8, 18.7, 18.8 | 0.85 |
| Link packets per message | 0.66, 0.65, 0.63, 0.64, 0.66, 0.67 | 0.44, 0.46, 0.45, 0.44, 0.45, 0.45 | 0.69 |

**Both targets are missed.** The capacity is 0.95 times 0.2.0's, against 1.3, and lower with five of the six seeds. That is one step of the search, and within 0.2.0's range.
250,000 messages a second need 4.6 cores by extrapolation, against a target of 4, and 4.4 on 0.2.0. A message costs less, but the stall reaches its limit earlier:
at capacity the core was 70% to 89% busy, against 95% to 96%. The cause was not traced, and a smaller budget was not tried here.
