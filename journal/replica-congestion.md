# Replicas on a congested network

## Problem

`fleet-host-loss.toml` [failed](fleet-runs.md) on 30 host machines, with about 900 needless failovers and replicas that stayed `starting` for 30 s.

Four such machines with their share of the load reproduced the failovers: 536 services, 266,000 connections and 8 vCPUs each. One second of a host machine's packets had:

| traffic | packets | MB |
|---|---|---|
| Checkpoints and their acknowledgements | 18,000 to 20,000 | 45 to 49 |
| TCP acknowledgements of those | 5,000 to 5,800 | 0.3 |
| Links | 8,000 to 28,000 | 1 to 4 |
| Probes | 70 to 650 | 0 |
| Control | 800 | 0.1 |

**Wrong guess: liveness traffic.** Probes are about 1% of the packets, so heartbeats between hosts would gain nothing. The limit was the machine's
tunnel, whose one thread ran or waited for a CPU 90% of the time. About 24 of the 45 MB are pages that the workload rewrites (computed).

**The path between two hosts was late, and the path to control was not.** Pings to the control machine were never unanswered for 200 ms, in a run with
about 300 needless failovers. Control had asked both instances, but the first answer replaced the other one. Each rebuild then copied up to 6 MB over the late path.

**The benchmark flooded its own coordinator.** The loss of a host is one fault for each of its services, and each went at once to all 8,000
instances, at its start and its end. That is 4 million messages for a machine, through the port at which a new replica registers. We found this by reading, and did not
run the old coordinator again at that size.

## Options

| option | result |
|---|---|
| Announce a fault only to its service | Chosen. No replica stayed `starting` afterwards. |
| Control keeps both instances if both acknowledge its query within 75 ms | Chosen. A request that is repeated a second later still decides. The replica asks 50 ms earlier, so a failover takes 25 ms longer. |
| The scheduler times that wait | Not built. It plans only every 100 ms, and cannot know that the peer was heard meanwhile. |
| Send only the changed range of a snapshot | Chosen. The median machine fell from 52 to 40 MB/s, together with the fewer rebuilds. |
| Timeouts of at most 1 s, not 3 s | Chosen after the second run below, in which real failures waited for timeouts that congestion had raised. Not measured alone. |
| Fewer TCP acknowledgements | Not built. A service's checkpoints are about 30 ms apart, beyond the delay of an acknowledgement. |

The cost: two hosts that lose only each other now stall their service for 1.4 s (one run), not about 0.2 s.

## Runs

Each ran once, with affinity and seed 1. None had a wrong byte or a reset. About 20 failovers in a run were real, and about 200 in the last.

| host machines | build | failovers | stall p99 of the moves, ms | of the failures | gates |
|---|---|---|---|---|---|
| 4, with 134 services each | Before | 323 | 2,343 | 1,065 | Failed gate 5 |
| 4 others | Before | 597 | 2,376 | 2,327 | Failed gate 5 |
| The same | After, with timeouts up to 3 s | 117 | **3,850** | **4,162** | Failed gate 5 |
| 60 with 5 vCPUs and 67 services each, 2,000,000 connections | After | 36 | 198 | 406 | Passed |
| The same, three machines destroyed 10 s apart | After | 348 | 391 | 537 | Passed |

- **No protocol makes a saturated host fast.** At 134 services a machine carried 40,000 to 50,000 packets a second, and the stalls became longer, probably because needless
  drops had shed load. At 67 it carried 21,000 to 29,000, with peaks of 36,000.
- The old build did not run on the 60 machines, so their result does not separate the changes from the lower load.
- In the last run, each machine's loss left about 130 services unprotected. Samples 1.8 s apart found at most 6 of them unprotected after about 3 s.
  Its needless failovers came in bursts, most of which named hosts of two machines.
- The driver's machine still drops packets in bursts, most of them at the start of the ramp.

## A hung replica

A thread answered a replica's probes, so a blocked event loop looked like a lost segment, and cost 1.7 s. A replica runs no handler, so its event loop
answers them now. With only that thread stopped, replies resumed after 0.30 to 0.33 s in three runs.

**That made a large checkpoint count as silence.** On a busy machine, a Python service rewrote a snapshot of 250 MiB about every 10 s. In three runs, its replica was dropped 3, 2 and 2 times
before the timeout had adapted. One of 64 MiB was never dropped. The holder's timeout now grows by 1 ms for each 100 kB that are unacknowledged, and a whole snapshot is stored without a copy.
With both, two runs beside the last two dropped no replica. A real failure during such a checkpoint is noticed 10 ms per MB later, a quarter of its interval.

## One service

`experiments/replica_cost.py` ran on three machines with 8 vCPUs, once on each and twice for the busy cases. Each cell is the instance's % of a core, and the probes' p99 in ms.

| case | first | second | third |
|---|---|---|---|
| Chat, 0.2.0 | 23.1, 3.7 | 23.5, 2.9 | 18.0, 1.6 |
| Chat | 28.6, 5.3 | 28.1, 5.3 | 16.7, 1.6 |
| Chat with a replica | 34.5, 10.6 | 31.0, 7.1 | 19.6, 3.9 |
| Game, 0.2.0 | 29.6, 13.1 | 29.8, 10.8 | 38.0, 4.1 |
| Game | 29.2, 11.7 | 35.5, 9.9 | 56.7, 2.2 |
| Game with a replica | 49.8, 11.3 | 47.3, 11.8 | 44.6, 5.5 |
| Chat beside twelve busy loops | 10.1, 9.3; 9.0, 8.5 | 8.9, 8.8; 9.5, 9.7 | 5.3, 7.9; 7.3, 7.4 |
| That with a replica | 15.5, 8.8; 17.2, 9.3 | 17.2, 10.3; 18.3, 10.1 | 12.5, 7.4; 16.6, 8.0 |
| That with the acknowledgement read in the next paced turn | 11.7, 13.4; 13.2, 15.7 | 15.4, 14.7; 15.4, 15.5 | 8.4, 12.5; 10.5, 13.2 |

- The last row is a [fourth attempt](replica-data-path.md#the-holders-cpu-time) at the contended holder's CPU time. It meets 1.75x in all six pairs, at 1.2x to 1.7x, but adds 4.1 to 7.2 ms at p99, and so
  misses the target for latency in all six. It is kept as `experiments/replica-paced-acknowledgement.patch`.
- Without a replica, four of six pairs used 1.2 to 1.5 times the CPU time of 0.2.0. [The gateways cause that](#services-without-a-replica).
- An idle replica used 0.51 to 0.67% of a core there. On a busy 32-core machine it used 0.34 to 0.38%, and 0.34 to 0.40% before these changes, in three alternating runs.
- On that machine, one host's crash stalled its clients for 346 to 358 ms at p99, and its pause for 348 to 369 ms. Three hosts in turn, 5 s apart, gave 713 to 827 ms on the 8-vCPU machines.
  That cluster has only three hosts, so a service is hit repeatedly, and its third expiry has a timeout of 600 ms.

## Services without a replica

Four machines with 8 vCPUs each ran four alternating pairs of `chat:count` and `game:count`. Against 0.2.0, the instance's CPU time was 0.97x (0.86 to 1.13) for chat, with 0.90 to 0.98 times the
system calls. For the game it was **1.21x** (0.78 to 1.35). So the difference is real, and `--node-binary` separated its two possible causes. These are four runs of the game on the two quietest machines:

| instance | gateways and other nodes | % of a core | system calls a second | context switches a second | probes' p50, ms |
|---|---|---|---|---|---|
| 0.2.0 | 0.2.0 | 34 to 38 | 19,500 to 20,800 | 1,240 to 1,300 | 1.5 to 1.7 |
| New | 0.2.0 | 34 to 36 | 19,600 to 20,600 | 1,160 to 1,310 | 1.5 to 1.7 |
| 0.2.0 | New | 47 to 55 | 38,400 to 40,100 | 2,630 to 2,850 | 0.5 to 0.7 |
| New | New | 44 to 47 | 26,600 to 28,200 | 2,900 to 3,220 | 0.5 to 0.6 |

**The instance, with its code for replicas, costs the same as in 0.2.0. New gateways wake it 2.4 times as often.** That matches the [latency budget](latency-budget.md), although we did not revert it alone: a gateway with an idle core no longer
delays link writes by 2 ms. We keep that, because it cuts the median latency to a third, and the cost ends under contention. On a busy 32-core machine, one simultaneous pair of each profile had 0.98x and 1.00x.

The other two machines were noisy, with 33 to 64% of a core, and had the highest values in the third row too. Instructions were not counted: the machines have no hardware counters,
and Valgrind 3.19 crashes in `rustix`'s lookup of the vDSO.

## Mistakes

- After an expiry, probes were half a timeout apart. They missed the gaps between delay spikes, and the silence looked continuous. They are now 100 ms apart.
- Keeping both instances would have cancelled an evacuation's release of the replica, which shares the query. The query now records the release.
- The new rule hid the seeded bug that ignores probes, so the simulator now loses three retransmissions too.
