# Full-size runs on one machine

All runs were made as root on otherwise idle 32-vCPU AMD EPYC virtual machines, with release builds. The host has
other tenants, so the CPU time that it withheld is stated. A list gives every run, in order.

## Why spread stalled longer than release 0.1.0

[Earlier runs](instance-cost.md) of `production.toml` with spread steering had a stall p99 of 69, 82 and 59 ms,
against 90, 49 and 39 for 0.1.0. Four variants then ran in the order below, three times, under one generator.
The build was `0f52ee8` with two temporary switches in the SDK. The command was `splice bench run FILE --quick`, where
the file is `production.toml` with `duration_s = 15.5`, `drain_s = 6`, and moves at 4 and 10 s.
Every run was valid and passed every gate.

| variant | stall p99, ms | chat only | bystander p99 | gateway µs | instance µs | link packets | withheld, s |
|---|---|---|---|---|---|---|---|
| 0.1.0, by `--node-binary` and `--service-binary` | 61, 62, 45 | 61, 36, 30 | 39, 34, 31 | 28.8, 27.8, 27.9 | 17.1, 16.7, 16.7 | 0.83, 0.81, 0.82 | 1.3, 0.5, 0.4 |
| io_uring | 148, 66, 75 | 42, 43, 26 | 36, 31, 34 | 28.4, 28.2, 28.0 | 14.9, 16.6, 16.1 | 0.78, 0.81, 0.82 | 2.7, 0.6, 0.5 |
| io_uring, no copy pauses, batching up to 3 ms | 67, 51, 132 | 48, 44, 38 | 40, 41, 31 | 27.4, 27.7, 27.5 | 17.2, 17.1, 17.5 | 0.80, 0.82, 0.84 | 0.5, 0.3, 0.3 |
| `--set gateway.io_driver=epoll` | 48, 60, 55 | 32, 41, 29 | 27, 32, 27 | 26.3, 26.7, 25.6 | 16.2, 16.3, 15.8 | 0.81, 0.82, 0.86 | 0.4, 0.6, 0.3 |

- **epoll became the default.** By the medians it saves 7% of the gateways' CPU time, and takes the stall from 75 ms
  to 55. That is within the range of 0.1.0, and still misses the target of 50.
- **Wrong guess: the copy pauses and the 5 ms batching.** Without both the stall was no better beyond the noise, and
  instances cost 7% more. Both stay. They were not tested separately.
- **Wrong guess: that the whole ramp gives 12 client processes.** 15 were counted. Fewer were not tried.
- **Wrong guess: program hashing and the scans of `/proc`.** In the first 2 s of the moves all agents together used
  0.2 cores, against 0.1 in 0.1.0. The control nodes used 1.0 to 1.1 in both, so extra commits cost nothing visible.
- Departure pacing was not tested. On one machine it keeps the order of the moves, so it should change nothing.
- The four games set the figure in 11 of 12 runs. One has half of their players, so its single worst delay is the p99.
  Only 2 to 3 cores are idle during the moves, and probes of stationary services are 20 to 50 ms late in most seconds.
