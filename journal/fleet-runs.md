# Production traffic and failures on many machines

All machines were AMD EPYC virtual machines whose user-space tunnels forward about 100,000 packets a second, with
20,000 descriptors per process. There were 40 gateways, 30 host machines with 600 agents, and 5 control nodes.
One generator drove both releases. Steering is affinity unless stated. No run had a wrong byte.

## Earlier sets, with 28 client machines

| build | run | stall p99, ms | outcome |
|---|---|---|---|
| About `d48aeb0` | Production, 200,000 connections | 494; 274 without moves | Every gate |
| 0.1.0 | That, spread | 6,259 | Failed the 2 s gate |
| `0ae6c5d` | `fleet-upgrade` | 130; then a storm, 90 | Every gate |
| | `fleet-busy` | 17,433, 8,323, 1,597 | Failed: 3,693 resets |
| | `overload` | Probes: 5,200 | Every gate |
| | `fleet-faults` | 377; reshuffle 287 | Failed: two QUIC handshakes timed out in the ramp, not traced. Invalid by clock error. The hosts' results were not collected. |

Connections were balanced within 4%, but the busiest gateway used 1.5 times the mean CPU, as with 0.1.0 (1.46).

**The fault run found a bug.** The dead machine's 20 agents counted as an outage, so 19 of them were fenced only after
18 s, and the moves took 22.3 s. `6140698` has the fix.

## One set with 40 client machines, in this order

The build was `6140698`, in which io_uring was the default. The later epoll default has not run at this size.

| run | stall p99 of each round, ms | gateway, instance µs | link packets | outcome |
|---|---|---|---|---|
| Production | 166, 122 | 31.1, 21.3 | 0.75 | Every gate |
| Production, 0.1.0 | 819, 614 | 34.3, 25.5 | 1.32 | Every gate |
| `fleet-busy` | Infinite | 40.2, 40.6 | 1.09 | Failed three gates. Invalid by clock error. |
| Production, spread | 954, 1,556 | 35.7, 22.5 | 1.34 | A retried move took its round past the deadline. |
| Production without moves | Bystanders: 236 | 31.2, 21.1 | 0.76 | Every gate |
| `fleet` | 168, 428, 309 | 74.3, 72.9 | 1.44 | Every gate |
| `fleet` without moves | 241, 379, 463 | | | Every gate |
| `fleet` at twice the rates | 311, 274, 502 | 43.7, 51.6 | 1.17 | Every gate |
| Production, 0.1.0, seed 2 | 2,015, 2,228 | 34.1, 23.8 | 1.34 | Failed the 2 s gate |
| Production, seed 2 | 125, 175 | 31.6, 20.7 | 0.79 | Every gate |
| `fleet-faults` | 89; reshuffle 146 | | | Every gate, with the moves done in 10.3 s. Invalid by clock error. |

- **The whole gain comes from affinity,** which takes link packets from 1.33 a message to 0.77. With spread the new build
  is within the range of 0.1.0.
- **Ratios to the run without moves say little.** That run was slower than the one with moves, and the storm with three
  failures was the fastest of all. The network's variation exceeds the cost of a move.
- **`fleet-busy` fails before any move.** Its resets begin in the ramp, and 21,069 of 24,065 were QUIC handshakes.
  Adding client machines did not help. The tunnels' packet rate is the likely limit, but it was not profiled.
- The fence command was a stand-in script. The lost host's services were fenced about 9 s after its loss. The time until they
  served again was not recorded.
