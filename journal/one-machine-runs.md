# Full-size runs on one machine

All runs were made as root on otherwise idle 32-vCPU AMD EPYC virtual machines, with release builds. The host has
other tenants, so the CPU time that it withheld is stated. A list gives every run, in order.

## Why spread stalled longer than release 0.1.0

[Earlier runs](instance-cost.md) of `production.toml` with spread steering had a stall p99 of 69, 82 and 59 ms,
against 90, 49 and 39 for 0.1.0. Four variants then ran in the order below, three times, under one generator.
The build was `6140698` with two temporary switches in the SDK. The command was `splice bench run FILE --quick`, where
the file is `production.toml` with `duration_s = 15.5`, `drain_s = 6`, and moves at 4 and 10 s.
Every run was valid and passed every gate.

| variant | stall p99, ms | chat only | bystander p99 | gateway µs | instance µs | link packets | withheld, s |
|---|---|---|---|---|---|---|---|
| 0.1.0, by `--node-binary` and `--service-binary` | 61, 62, 45 | 61, 36, 30 | 39, 34, 31 | 28.8, 27.8, 27.9 | 17.1, 16.7, 16.7 | 0.83, 0.81, 0.82 | 1.3, 0.5, 0.4 |
| io_uring | 148, 66, 75 | 42, 43, 26 | 36, 31, 34 | 28.4, 28.2, 28.0 | 14.9, 16.6, 16.1 | 0.78, 0.81, 0.82 | 2.7, 0.6, 0.5 |
| io_uring, no copy pauses, batching up to 3 ms | 67, 51, 132 | 48, 44, 38 | 40, 41, 31 | 27.4, 27.7, 27.5 | 17.2, 17.1, 17.5 | 0.80, 0.82, 0.84 | 0.5, 0.3, 0.3 |
| `--set gateway.io_driver=epoll` | 48, 60, 55 | 32, 41, 29 | 27, 32, 27 | 26.3, 26.7, 25.6 | 16.2, 16.3, 15.8 | 0.81, 0.82, 0.86 | 0.4, 0.6, 0.3 |

- **epoll became the default.** By the medians it saves 7% of the gateways' CPU time, and takes the stall from 75 ms
  to 55. That is within the range of 0.1.0, and still misses the target of 50. epoll always ran last in its round.
- **Wrong guess: the copy pauses and the 5 ms batching.** Without both the stall was no better beyond the noise, and
  instances cost 7% more. Both stay. They were not tested separately.
- **Wrong guess: that the whole ramp gives 12 client processes.** 15 were counted. Fewer were not tried.
- **Wrong guess: program hashing and the scans of `/proc`.** In the first 2 s of the moves all agents together used
  0.2 cores, against 0.1 in 0.1.0. The control nodes used 1.0 to 1.1 in both, so extra commits cost nothing visible.
- Departure pacing was not tested. On one machine it keeps the order of the moves, so it should change nothing.
- The four games set the figure in 11 of 12 runs. One has half of their players, so its single worst delay is the p99.
  Only 2 to 3 cores are idle during the moves, and probes of stationary services are 20 to 50 ms late in most seconds.

## Beside HAProxy and nginx

This and the later sections measure `1773d1b` with epoll as the default, on Linux 6.18. Each figure comes from
`splice bench peers --step-ms 300 --cases CASE --proxies PROXY`. Two cases ran at a time, on cores 0 to 14 and 16 to 30,
and the proxies' order changed in each round. The host withheld 33 CPU-seconds from the first round, and 1.5 from each other.

Rates are thousands of messages a second on one core, over veth. The ratio divides Splice's median by the better peer's.
The last two columns are at 20,000 messages a second, where the peers took 23 to 41 µs.

| case | Splice | HAProxy | nginx | ratio | Splice, µs | link packets: Splice, nginx |
|---|---|---|---|---|---|---|
| `fleet_chat_spread` | 50, 67, 64 | 27, 31, 37 | 32, 35, 35 | 1.83 | 21.2, 19.5, 16.8 | 1.55, 1.96 |
| `fleet_game_spread` | 73, 87, 77 | 38, 42, 44 | 35, 38, 40 | 1.83 | 19.2, 18.7, 20.5 | 1.08, 1.12 |
| `fleet_echo_spread` | 59, 59, 64 | 38, 37, 28 | 38, 38, 32 | 1.55 | 22.4, 19.2, 18.2 | 1.32, 1.47 |
| `fleet_chat_affinity` | 87, 87, 77 | 28, 28, 37 | 27, 34, 42 | 2.56 | 14.6, 14.2, 11.4 | 0.60, 1.97 |
| `fleet_game_affinity` | 113, 123, 153 | 40, 52, 48 | 35, 48, 37 | 2.56 | 14.3, 11.9, 12.2 | 0.29, 1.11 |
| `fleet_echo_affinity` | 84, 95, 108 | 35, 40, 34 | 35, 42, 38 | 2.50 | 20.5, 22.8, 19.6 | 0.88, 1.48 |

**Both targets are missed.** The geometric mean is 1.73 with spread (target 2), and 2.54 with affinity (target 3).
No search was limited by a late generator.

**io_uring had the higher capacity in all four comparisons**, by 9 to 31%. In the first two rounds it carried 77 and 67
in `fleet_echo_spread`, and 95 and 104 in `fleet_echo_affinity`. Chat and games were not run with it. So it appears to
gain on a saturated core of its own, and to lose on shared cores.

The next cases use loopback. All but the first ran four at a time, on 7 or 8 cores each, with `--step-ms 500`.
The host withheld 0.1 CPU-seconds. 0.1.0 ran by `--node-binary`, with the same generator and services.

| case | Splice | 0.1.0 | HAProxy | nginx | over the better peer | over 0.1.0 |
|---|---|---|---|---|---|---|
| `sparse_echo`, thousands a second | 54 | | 48 | 38 | 1.13 | |
| `bulk_throughput`, Gbit/s | 6.04, 4.83, 5.05 | 6.22, 5.89, 6.27 | 4.71, 4.67, 4.53 | 5.03, 4.47, 5.14 | 1.00 | **0.81** |
| That, with `--quic` | 3.55, 3.51, 3.40 | 3.50, 3.59, 3.94 | | | | 0.98 |
| `new_connections` a second | 3,830, 4,007, 4,197 | 4,050, 3,796, 4,001 | | | | 1.00 |
| `idle_memory`, bytes | 5,261, 5,254, 5,264 | 8,266, 8,252, 8,259 | 59,501 | 69,634 | 0.09 | 0.64 |

**TLS bulk throughput was below 0.1.0 in all three rounds**, and below nginx in one. The cause was not traced.

## Moves

Each row is one run of the whole file: `splice bench run workloads/FILE.toml --quick [--steering STEERING]`.
The host withheld 10 CPU-seconds in all. Each was valid, passed every gate and had no reset. `splice demo` passed every gate too.

| case | stall p50, p99, p99.9, ms | chat only, p99 | target | bystander p99 | gateway, instance µs | link packets |
|---|---|---|---|---|---|---|
| `production`, affinity | 34, 46, 47 | 27 | Missed: 25 | 27 | 23.7, 13.3 | 0.57, which misses 0.5 |
| `production`, spread | 52, 67, 67 | 39 | Missed: 50 | 40 | 25.6, 15.7 | 0.94, which meets 1.25 |
| `storm` | 14, 22, 27 | | Met: 25 | 20 | 25.5, 16.0 | 0.85 |

All three miss their file's goal for bystanders, which is 25 ms for `production` and 10 for `storm`.

## Floods

The two scripts ran at the same time, on 16 cores each. The target is a p99 within 2x for the other clients.
`scripts/measure_isolation.py` ran once, and meets it in nine cases of ten:

| flood | Rust: p99 alone, in the flood, ms | Python |
|---|---|---|
| Messages | 0.46, 0.62 | 1.25, 1.94 |
| Pings | 0.47, 0.70 | 1.21, 1.61 |
| Fragments | 0.40, 0.74 | 1.32, 1.92 |
| Datagrams | 0.38, 0.64 | 1.19, 2.12 |
| Streams | 0.40, 0.60 | 1.27, 3.49: **missed**, 2.7x |

`scripts/measure_gateway_floods.py` meets it for one flood of four. No other client's connection failed.

| flood | request p99, ms | by the median | median handshake, ms |
|---|---|---|---|
| None | 0.37, 0.40, 0.42 | | 4.3, 4.9, 4.5 |
| Tiny messages | 0.72, 0.73, 0.68 | 1.8x | 5.7, 5.6, 6.1 |
| Partial handshakes | 0.78, 0.92, 0.93 | **Missed**: 2.3x | 5.7, 5.4, 5.9 |
| Full hellos | 1.49, 1.51, 1.52 | **Missed**: 3.8x | 6.4, 5.4, 4.6 |
| Connections | 3.26, 3.43, 10.15 | **Missed**: 8.6x | 6.7, 5.7, 6.4 |

`splice bench matches` and `scripts/measure_adapters.py` were not part of these runs.

## Release 0.3.0 beside 0.2.0

`production.toml --quick --steering affinity` with one generator, alternately, on an otherwise idle machine. Every run passed every gate.
A star marks a run whose vCPUs waited for their host for over a tenth of its duration.

| set | stall p99 of 0.2.0, ms | of the new build |
|---|---|---|
| `e337788` | 54.8*, 25.1, 25.5 | 112.1* (invalid), 94.7, 20.7* |
| `c4a647b` | 569* (invalid), 136* (invalid), 20.2, 22.0, 22.5 | 741* (invalid), 38.1, 33.5, 23.9, 25.5 |

In the first set, the wait of the new build's runs also covers two other benchmarks, so it says little about the storm itself.

Every uncontended run of the new build in the second set is above the range of 0.2.0, at the same CPU time for each message, and with
the same bystanders in three of four. So the loss is probably in the move. There are three suspects, and none was isolated: each launch now
starts an output relay too, the agent hashes more files for a program's digest, and the latency budget changed when a busy instance batches.
The budget's 12% of CPU time on a dedicated core does not show on shared ones.

## The storm with shared links, against 0.2.0

`fcc82eb` and `cd4dd64` alternated on an idle 32-vCPU AMD EPYC VM under one generator, each with `--node-binary` and `--service-binary`. Each turn ran
`production.toml --quick` with affinity and then with spread, in 141 s. Every run passed every gate, without a reset. A star marks a contended turn, and a dagger an invalid run.
Each cell has the stall p99 and the bystanders' p99 in ms, the gateway's and the instance's µs per message, and the link packets per message.

| build | vCPU wait, s | affinity | spread |
|---|---|---|---|
| 0.2.0* | 80.9 | 155†, 60; 26.1, 13.7; 0.52 | 58, 50; 23.4, 14.8; 0.93 |
| New | 8.7 | 23, 23; 22.3, 12.1; 0.45 | 92, 32; 25.0, 14.9; 0.77 |
| 0.2.0 | 0.9 | 23, 25; 23.3, 12.9; 0.61 | 148, 74; 28.6, 16.7; 0.92 |
| New | 0.8 | 48, 27; 24.0, 12.8; 0.44 | 46, 24; 24.6, 14.6; 0.79 |
| 0.2.0 | 0.6 | 19, 18; 23.8, 13.2; 0.63 | 33, 22; 25.0, 15.4; 0.97 |
| New | 1.0 | 19, 19; 23.3, 12.5; 0.46 | 35, 21; 25.3, 14.9; 0.78 |
| 0.2.0* | 43.6 | 28, 26; 23.6, 13.0; 0.58 | 56, 46; 23.9, 15.0; 0.94 |
| New* | 74.6 | 307†, 154; 21.6, 11.4; 0.42 | 61, 59; 22.9, 14.0; 0.77 |

The stalls cannot be told apart, and neither build is near its target. The clean storms of 75 to 94 ms [beside the gateway loss](gateway-loss.md) did not recur.
A quarter fewer link packets saved gateways no measurable CPU time here, and instances 4%.
