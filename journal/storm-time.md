# Where the time of a full-size storm goes

## The question

One machine cannot hold 2,000,000 connections, and its processes share their cores and never wait for a wire. So only
many machines can answer this: when 500 services with 1,000,000 connections move at once, which phase takes the time,
what do the machines do meanwhile, and why are the last ones last? And what limits the storm once the scheduler's pacing is off?

## Method

Release 0.4.0 (`6558c18`) ran `workloads/fleet.toml` with affinity: 2,000,000 connections, 4,000 services, 600 agents and three storms a run. Each storm
moves 3.3 GB of state. There were 40 gateway, 30 client and 5 control machines with 4 vCPUs, and 30 host machines with 8, so 20 agents shared a machine.
All were AMD EPYC virtual machines. A user-space tunnel carried their packets, with a round trip of at least 2 ms.

[`experiments/storm_profile.py`](../experiments/storm_profile.py) read each machine's kernel counters ten times a second, and took the phases from `splice moves list`.
One run had the defaults, and a second one `pacing_period_ms = 0`. Neither was repeated.

**Both runs were invalid by the generator's lag, and failed gates 3 and 5.** No byte was wrong, and all 3,000 moves completed in time. [Below](#the-failed-gates) is why.

## The table

Each cell is the median of three storms. Times count from the request.

| | default | without pacing |
|---|---|---|
| **The storm took** | **4.96 s** (4.73 to 5.56) | **2.30 s** (2.18 to 4.60) |
| **The limit of this hardware** | **0.95 s** | 0.95 s |
| Ratio | 5.2 | 2.4 |
| *Host machines done with a phase: half, 90%, last, in s* | | |
| Queued | 2.87, 2.99, 3.00 | 0.03, 0.03, 0.03 |
| The target has started | 2.97, 3.10, 3.48 | 0.45, 0.57, 0.66 |
| The state is copied and the new holder committed | 3.93, 4.23, 4.61 | 1.74, 1.86, 2.15 |
| The source has exited | 4.20, 4.55, 4.96 | 2.06, 2.15, 2.30 |
| Long tail, from 90% to the last | 0.41 s | 0.16 s |
| *One move: typical, slowest 1%, in ms* | | |
| Queued | 1,511; 2,980 | 28; 28 |
| The target starts | 83; 448 | 324; 578 |
| Copy and handover | 912; 2,086 | 1,077; 1,427 |
| Of that, the pause | 7; 87 | 12; 55 |
| The source exits | 219; 452 | 346; 502 |
| *Host machines until 90% of the moves were committed, % of vCPU time* | | |
| Computing, in user space and in the kernel | 8 + 16 | 11 + 19 |
| Sending and receiving: interrupts and the tunnel | 10 | 11 |
| Waiting for the disk | 0 | 0 |
| Waiting for the hypervisor | 21 | 19 |
| Idle, waiting for a pacing timer or for clients | 44 | 40 |
| Gateways: computing, sending, disk, hypervisor, idle | 29, 19, 0, 14, 38 | 29, 19, 0, 15, 37 |
| Control nodes: the same | 29, 12, 1, 9, 48 | 26, 11, 1, 8, 56 |

Before a storm, hosts compute for 18% of the time and gateways for 27%. So a storm adds 81 core-seconds on the hosts, 16 on control and 9 on the gateways.
Control's disks were busy 15% of the time.

**The limit** is that of the busiest resource, plus the steps that cannot overlap with it.

| resource | work | capacity | time |
|---|---|---|---|
| The hosts' network | 112 MB from each of 30 machines | 140 MB/s, the median machine's best 0.3 s. Its true limit may be higher, which would lower ours. | 0.80 s |
| The hosts' CPUs | 81 core-seconds | 126 vCPUs that were neither busy nor stolen | 0.64 s |
| One move's serial steps | The fastest start took 37 ms, the fastest exit 88, and admission 25. | | 0.15 s |

## The machines mostly wait, and for Splice's own timers

- **3 of the 5 seconds are `pacing_period_ms`.** It exists to protect the stall, and it still does: without it, the typical pause is 12 ms and not 7.
- **0.9 s are the pacing of one copy.** Nine in ten moves need at least 860 ms for 6.7 MB, even on a machine that is half idle.
  The limit of the network would allow 50 ms for one alone.
- Both are choices that trade the storm's length, whose deadline is 10 s, for its stall. Neither is the gap that users notice.

## Why the last ones were last

| storms | the last machine | cause |
|---|---|---|
| 3 of 6 | The hypervisor took 36% to 53% of its time, against 19% for the mean. Its last target needed 0.5 to 0.9 s to start. | A slower machine |
| 2 of 6 | A gateway could not reach a target within its timeout, and the move was repeated after about 2.5 s. Without pacing, one gateway did that to 31 moves. | Waiting for another machine |
| 1 of 6 | It received 22 services, and the mean is 17. Its last copy took 1.8 s. | More work |

## The stall is not the move's

| default run, ms | storm 1 | storm 2 | storm 3 |
|---|---|---|---|
| Stall p50; bystanders | 62; 59 | 54; 53 | 57; 55 |
| Stall p99; bystanders | 12,255; 11,862 | 786; 1,008 | 930; 868 |
| From export to import, p50; p99 | 5; 35 | 4; 36 | 4; 57 |

Clients that do not move stall as long as those that do. The limit of a pause is 1.5 round trips and about 1 ms of work, so 4 ms here, and the typical 7 ms is within twice that.
What stands in the way of a p99 of 10 ms on these machines is steal time: 14% to 22% for the mean machine of each data role, and up to 77%.
A figure for the tail therefore needs dedicated cores, and cannot come from this pool.

## The failed gates

| run | unexcused resets | what the counters show |
|---|---|---|
| Default | 23,428 sessions that did not end within the drain, and 551 failed dials | In the drain, two client machines lost 65% and 47% of their time to the hypervisor, and retransmitted 1,700 and 1,100 segments a second, against 6 on the median one. The first has most of the resets in a sample of the gateways' logs. The logged handshake timeouts came from a third, which retransmitted 800 a second through the ramp's end and the first storm. |
| Without pacing | 106,479, all but 10 of them failed dials | They began 13 s into the ramp, long before a move. The same two machines lost 57% and 59% of their time then. |

That points to the client machines, and is not proof: no run replaced them. The same workload passed every gate on [other machines](fleet-runs.md).

## What to do, in order

1. Run the next table with more client machines, and replace any that loses over 30% of its time before the ramp.
2. Shorten the retry after a gateway's veto, and let one slow gateway veto less. It set the tail of two of the six storms, and doubled the length of one.
3. Place by steal time too. The slow machines already get fewer services, 4 to 12 against 17, and still finish last.
4. Process images will move heaps of 50 to 500 MB in place of 6.7 MB. The hosts' network then sets the storm's length, and compression is the first thing to measure.
