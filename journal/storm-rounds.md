# Whether the storm's stall regressed

[Earlier runs](one-machine-runs.md) gave a stall p99 of 30 ms, against 22 for 0.2.0. **These runs neither confirm nor exclude
that, no default changed, and the targets for the stall and for an instance's CPU time are missed.** [A later trace](stall-cause.md) found what sets the figure.

`experiments/storm_rounds.py` repeats the storm of `production.toml` every 6 s on one cluster, with one generator for all builds.
A cell has each round's stall p99 in ms, of the worse of chats and games. Semicolons separate the alternating runs.

## 32 cores

The new build is `0ee4de0`. The host withheld 111 CPU-seconds from 0.2.0's first two passes, 20 from the new build's first, and about 1
from each other. Those runs have a star. Every run passed every gate, and the first of 0.2.0 was invalid with either steering.

| variant | stall | instance µs | link packets |
|---|---|---|---|
| Affinity, 0.2.0 | 166, 108, 264*; 56, 105, 95*; 29, 25, 23 | 13.3, 13.9, 13.5 | 0.43, 0.44, 0.50 |
| Affinity, new | 70, 47, 43*; 29, 34, 68; 28, 23, 33 | 13.3, 13.1, 13.6 | 0.46, 0.50, 0.51 |
| That, with `latency_budget_us = 0` | 44, 65, 54*; 30, 24, 22; 23, 28, 23 | 13.4, 13.3, 13.3 | 0.50, 0.52, 0.53 |
| Spread, 0.2.0 | 71, 91*; 137, 43*; 33, 43 | 15.4, 15.1, 15.4 | 0.79, 0.77, 0.83 |
| Spread, new | 207, 153*; 44, 44; 41, 39 | 16.6, 15.5, 15.2 | 0.74, 0.83, 0.85 |

**The latency budget was the leading suspect.** The uncontended rounds' median is 31 ms with it, 23.5 without, and 25 for 0.2.0.
But those are two, two and one run, and the run without it always came second. A gateway worker that waits for a CPU counts
as fully busy, so it spends the whole budget although its pacer already batches. The next section tests that rule.

## No budget for a worker that waits for a CPU

`experiments/contended-worker-budget.patch` counts such a worker as idle, so its budget falls to zero in two samples of 100 ms.
It ran alternately with its base `50369a3`, always second, on 32 cores. Each build used its own generator, from the same source:
`splice bench run workloads/production.toml --quick --steering affinity --json`. Every run took 71 s, was valid and passed every gate.
A star marks a contended run, whose vCPUs waited for their host for over a tenth of its duration.

| run | stall p99, ms | chat only | bystander p99 | gateway µs | instance µs | link packets | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| Base 1* | 55.8 | 27.1 | 27.6 | 24.1 | 13.5 | 0.581 | 13.2 |
| Patch 1* | 241.7 | 62.7 | 51.2 | 24.0 | 13.1 | 0.574 | 43.6 |
| Base 2 | 48.4 | 36.4 | 35.3 | 23.1 | 13.0 | 0.578 | 3.4 |
| Patch 2 | 33.0 | 25.2 | 25.1 | 23.9 | 13.2 | 0.613 | 2.7 |
| Base 3 | 29.4 | 20.6 | 20.6 | 24.1 | 13.4 | 0.602 | 1.2 |
| Patch 3 | 29.6 | 20.0 | 20.0 | 24.5 | 13.5 | 0.623 | 0.7 |
| Base 4 | 28.2 | 23.8 | 22.0 | 24.4 | 13.5 | 0.591 | 2.4 |
| Patch 4 | 24.6 | 19.5 | 20.5 | 24.4 | 13.5 | 0.623 | 1.0 |

**The patch was rejected.** The uncontended runs' median stall is 29.6 ms with it and 29.4 without. It sends 5% more link packets,
above the base's range in all three runs. Gateways and instances take 1% more CPU time, which is within that range.

Chats and bystanders were better with it in all three uncontended pairs, but so was the vCPU wait, and the bystander p99 of
those six runs rises with that wait whatever the build. So a gain of a few ms is neither shown nor excluded.
Neither 0.2.0 nor `latency_budget_us = 0` ran in this set, and the difference from 0.2.0 remains unexplained.

## A quarter of the size on 8 cores

With affinity and `9b314da`. Every run was valid and passed every gate. The star marks 10.6 stolen CPU-seconds.
The last three rows use `experiments/instance-scheduling.patch`.

| variant | stall | instance µs |
|---|---|---|
| 0.2.0 | 10, 14, 13, 16; 12, 17, 13, 19; 15, 23, 23, 18 | 9.3, 10.4, 11.3 |
| New | 11, 17, 14, 11; 16, 17, 16, 18; 18, 20, 15, 16 | 9.4, 10.5, 10.5 |
| No budget | 13, 11, 12, 13; 23, 29, 23, 18; 19, 31, 21, 26* | 9.9, 10.9, 11.9 |
| No budget, instances batch for 2 ms instead of 5 | 10, 14, 12, 12; 15, 16, 16, 13; 18, 16, 19, 22 | 13.2, 13.3, 13.1 |
| No budget, instances' autogroups at nice -15 | 31, 14, 21, 15; 11, 41, 11, 13; 12, 12, 15, 17 | 11.8, 12.1, 11.7 |
| No budget, and both | 11, 16, 16, 15; 17, 18, 17, 12; 20, 14, 12, 30 | 12.6, 13.6, 13.6 |

- **Here the budget's removal gained nothing.** The machine's drift exceeds every difference in the stall.
- **Shorter batches and a higher priority were rejected.** By the medians they cost instances 9 to 25% more CPU time.
- Earlier, the new nodes with the SDK of 0.2.0 had 14, 15, 10, 14. The reverse had 99, 16, 15, 12 and 66, 18, 13, 13.
  **Both runs with nodes of 0.2.0 and the new SDK had a slow first round, bystanders included. That was not traced.**
- **Wrong guess: the output relays and program digests.** In a profile of one round, the relays had 0.2% of the busy samples
  and the agents 0.6%. Gateways had 39%, clients 28%, the remaining instances 15% and control 5%. Another 9% were in
  processes that had exited, presumably the sources.

## Headroom

In the uncontended runs on 32 cores with affinity, instances ran on 5 to 6 cores and waited for 8 to 11 before any move, and 6 to 7 cores
were idle during the moves. The p99 of all probes was already 12 ms, and a stall is the maximum of hundreds of them.
So a stall of 10 ms needs shorter run queue waits and less batching in steady traffic, not only a cheaper move.
