# Baseline

Later speed work is measured against commit `61f3a6f775bd479e163cf9490099207b7bff7dd3`. It is the first
on main with `splice demo` and `splice bench run`. The demo and `tests/test_interop.py` pass on it.

```sh
cargo run --release -- bench run workloads/storm.toml --quick
```

The workload has 100,000 connections. Half of them, in 25 services, move at once.

| | the baseline, one run | `ac6cd71` (13 commits later), six runs |
|---|---|---|
| Machine | 32 cores, load average above 110 from other work | 32 cores, otherwise idle |
| Workload | Unchanged | Shortened to a 12 s ramp and 16 s |
| Gates | 3 and 5 failed: 13,834 resets. No wrong byte. | All passed |
| Export to import, median and worst | 23.6 and 99 ms | 4.4 and 8 ms |
| Stall p99 | Infinite | About 900 ms |
| Bystander p99 | 17.7 s | About 900 ms |
| Generator lag p99 | 2.6 s: invalid | Above 100 ms: invalid |

**Wrong guess:** that the handover would set the first stall figure. Connections that did not move were
as late as those that did. The client threads were saturated, and clients and test services took 22 of
the 32 cores. So these stall figures measure the load generator, and a later gain against them is not a
gain of the handover. The time from export to import is the figure to compare for that.
