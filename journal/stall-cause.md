# What sets the storm's stall on one machine

## Problem

The stall p99 of `production.toml` with affinity was 30 ms (24 to 38), against 22 (20 to 23) for 0.2.0, with equal bystanders.
That pointed at the move: Landlock, the output relay, the program's digest, or a cold target.

**Wrong guess: that the excess belongs to the move.** The figure is the longest time for which the largest game's instance waits for a CPU,
in both releases. That game has over half of the moving games' players, so its single worst delay is their p99. Bystanders have no service of its size.
**No regression was isolated, nothing here lowered the stall, and the target of 10 ms is missed.**

## Method

`experiments/stall-trace-and-variants.patch` logs every turn that takes over 5 ms with its thread's CPU time and run queue wait, in gateways,
instances and clients. It joins those with each late probe. 0.2.0 had the same trace. The storm repeats every 6 s on one cluster, and each round of the new build
(`6adbfa7`) takes the next variant, so the variants share a run's noise. The builds alternated under one generator, both with `--node-binary`, on an otherwise idle
32-vCPU AMD EPYC VM. Every run passed every gate. A star marks a run whose vCPUs waited for their host for over a tenth of its duration.

## Profile

| run | vCPU wait, s | games' stall p99 in each round with the defaults, ms | chats | the largest game's waits over 10 ms, per round | those of all 16 gateways |
|---|---|---|---|---|---|
| 0.2.0* | 66.1 | 126, 90, 110, 82, 68 | 41 to 52 | 74 | 2 |
| New* | 20.8 | 34, 43, 67 | 25 to 30 | 43 | 0.2 |
| 0.2.0 | 2.7 | 37, 43, 55, 47, 47 | 29 to 32 | 21 | 0.2 |
| New | 1.8 | 33, 25, 27 | 19 to 30 | 9.7 | 0 |
| 0.2.0 | 0.5 | 34, 19, 22, 22, 17 | 19 to 24 | 1.8 | 0 |
| New | 0.7 | 31, 21, 26 | 19 to 22 | 3.5 | 0 |

- **The wait for a CPU was at least half of the game's worst delay** in 9 of 10 uncontended rounds of 0.2.0, and in 23 of 24 of the new build.
  A typical case is a delay of 31 ms, in which the instance waited for 28 ms and ran for 4. Gateways and clients rarely had a long turn then.
- **It is mostly not at the handover.** 4 of those 10 delays and 6 of those 24 began within 10 ms of the pause. The others were up to 1.3 s before it or 1.9 s after.
- **The game's waits follow the host's contention across both builds,** from 1.8 to 74 a round. Its two uncontended runs gave 0.2.0 medians of 22 and 47 ms.
  Three or four runs of a maximum therefore cannot separate 22 from 30. In the quietest pair the new build still had 26 against 22, so a few ms are not excluded.

The benchmark runs gateways, control nodes and clients at nice -15, which is 29 times an instance's weight. The game needs far more CPU time than the other
instances at the same weight, so a fair scheduler serves it last. On hosts of their own, instances do not compete with gateways.

## Roofline

Chats and bystanders had 16 to 24 ms in the quietest runs, and the batching limits on an echo's path alone add up to 13. A game that never waited would only reach that
level. 10 ms needs less batching, which [costs CPU time](storm-rounds.md) on a machine that has none to spare. With spare cores the stall is 4 to 5 ms.

## Attempts

The games' stall p99 in the rounds of the two uncontended runs:

| variant | stall, ms | median | gateway cores | instance cores |
|---|---|---|---|---|
| Defaults | 33, 25, 27; 31, 21, 26 | 26.5 | 10.3, 10.5 | 5.6, 5.7 |
| No latency budget | 38, 26, 25; 31, 40, 27 | 29 | 10.5, 10.5 | 5.7, 5.6 |
| A target is paced from its first turn, and a turn batches at most 0.7 ms of work | 40, 44, 34; 31, 25, 22 | 32.5 | 10.4, 10.3 | 5.7, 5.7 |
| That, with a scheduler slice of 200 µs | 65, 22, 24; 23, 28, 20 | 23.5 | 10.2, 10.1 | 5.7, 5.6 |

None is kept. A shorter turn does not shorten the wait for the next one.

**A higher priority is the remaining candidate, and its test was flawed.** In three more runs, instances raised their autogroup's priority. All three were
contended, with 88 to 211 s of vCPU wait, and one was invalid. The median of nine rounds was 58 ms with the defaults, 43 with nice -15 above a tenth of a core, 39 with nice -7 there,
and 38 with nice -15 for all. Twelve rounds of 0.2.0 between them had 56. But a confined instance lacks `CAP_SYS_ADMIN`, so the kernel allows ten such writes a second on the whole machine,
and the prototype ignored failures. It is not kept in any case: it needs a privilege that production agents lack, and it would favour a service that spins.

## The defaults of the budget and the driver

[A budget of 2 ms with io_uring](gateway-roofline.md) had raised `bench peers` from 2.6 to 3.1 times the better peer. That search ends at a p99 of 10 ms, so it rewards less batching.
At production traffic, `bench capacity experiments/production-short.toml --steering affinity --gateway-cores 1 --start 0.11 --max-runs 1` puts 11,000 connections on one core.
The four variants ran side by side on eight cores each, three times, on rotating cores. The host was contended.

| variant | the gateway's core, % busy | stall p99, ms | instance µs, in runs within 25 ms |
|---|---|---|---|
| epoll, 6 ms | 91, 92, 91 | 23, 31, 20 | 20.4, 19.4 |
| io_uring, 6 ms | 89, 88, 89 | 15, 22, 29 | 20.5, 19.1 |
| epoll, 2 ms | 95, 96, 96 | 26, 18, 19 | 22.7, 23.0 |
| io_uring, 2 ms | 94, 96, 95 | 40, 14, 13 | 23.4, 23.8 |

Each variant met 25 ms twice. Twelve more runs on two 8-vCPU VMs had 10 to 85 ms, in no order of the variants.
**Both defaults stay.** The smaller budget carries no more connections, and costs gateways 5 to 7% and instances 15 to 19% more CPU time. io_uring saves up to 3% on a core
of its own, but [cost 7% on shared ones](io-uring.md) and lengthens upgrades.
