# One latency budget, and why capacity did not rise

## Problem

A move's pause is 1 to 6 ms, so the stall measures how full the cores are. The goal was 1.3 to 1.5 times the connections
on a gateway core at a stall p99 of 25 ms. Batching had three unrelated rules: link writes waited 2 ms even on an idle core,
and the instances of a full gateway did not batch at all if their own machine had spare cores.

**The capacity target is missed: no gain stands out from the noise.** The budget lowers CPU time below saturation.

## Method

`splice bench capacity experiments/production-short.toml --steering affinity --gateway-cores 1 --start M --max-runs 1`, with
release 0.2.0 as `--node-binary` and `--service-binary`, under one generator. Four clusters ran at once, on eight cores each, of an
otherwise idle 32-core AMD EPYC VM with 20,000 descriptors for each process. A list gives all three runs. `*` marks one from which
the host withheld over a tenth of its duration. Its speed varies by about 15% between runs in any case.

Three choices in the benchmark:

- A service prefers four gateways, so a cluster reduced to four has no affinity. The services are reduced with the gateways.
- On loopback the gateway spent 13% of its core on waking client processes. They now wake every 0.5 ms. That took 26.1 and 24.7 µs
  to 24.4 and 22.0. **It is a change of the generator, applies to both builds, and is no gain.**
- With a ramp of 8 s, the handshakes' backlog reached into the move and looked like a cliff. The ramp is 14 s.

## Each change by itself

Fixed intervals (`experiments/fixed-turns-one-tunnel.patch`), at 7,500 connections. Each row adds to the one above.

| variant | gateway µs | instance µs | link packets | stall p99, ms |
|---|---|---|---|---|
| No change | 24.4, 22.0, 26.4* | 28.9, 23.7, 34.3* | 0.67, 0.71, 0.56* | 14, 5, 64* |
| Gateway turns of 3 ms | 20.5, 15.3, 20.7* | 26.7, 21.3, 27.1* | 0.62, 0.65, 0.62* | 12, 10, 16* |
| Instance turns of 4 ms | 17.3, 14.1, 17.9* | 21.7, 16.9, 21.4* | 0.54, 0.54, 0.52* | 16, 14, 16* |
| Link writes every 5.5 ms | 17.4, 15.5, 24.6* | 21.9, 18.2, 33.1* | 0.50, 0.51, 0.46* | 17, 17, 57* |
| One tunnel for TCP and QUIC | 17.2, 13.3, 17.2* | 20.9, 16.1, 19.9* | 0.38, 0.39, 0.38* | 18, 16, 17* |

Instead of the last row, io_uring gave the gateway 20.7 and 14.5 µs, a larger malloc cache 18.0 and 15.1, and huge pages for
every heap 19.9 and 15.6. None is kept. A build with fat LTO and one codegen unit did not finish in four minutes, and was not measured.

## The budget

A worker with about 300 active streams raises its budget while its core is over half full or contended, and lowers it otherwise. It asks its
instances for their part in the payload of an `Acknowledge`, which 0.2.0 ignores, so no wire version changes. Batching whenever an
instance is busy was rejected on paper: it adds latency while every core is idle.

| at 9,500 connections | gateway µs | instance µs | link packets | stall p99, ms | at 12,000: stall |
|---|---|---|---|---|---|
| 0.2.0 | 22.0*, 21.6, 21.0 | 24.9*, 24.2, 23.5 | 0.62*, 0.64, 0.65 | 16*, 9, 8 | 42*, 28, 33 |
| 6 ms (chosen) | 20.1*, 19.1, 18.3 | 23.0*, 21.4, 20.1 | 0.56*, 0.57, 0.57 | 35*, 13, 11 | 91*, 51, 15 |
| 6 ms and io_uring | 20.3*, 19.5, 17.8 | 22.9*, 21.2, 20.3 | 0.54*, 0.56, 0.57 | 46*, 23, 17 | 75*, 38, 42 |
| 10 ms | 19.0*, 18.2, 17.6 | 19.4*, 17.5, 16.7 | 0.47*, 0.48, 0.48 | 18*, 15, 17 | 58*, 19, 27 |

10 ms meets the targets for link packets, and nearly that for an instance's CPU time. But it costs capacity under a tighter limit. `bench peers`
allows a p99 of 10 ms, and 7 ms, with 4 for the instances, already took `fleet_echo_affinity` from 87*, 84* and 95* k/s to 73*, 77* and 77*.
With 6 ms it had 87 and 95 against 87 and 99 in two uncontended runs, and the other four cases that were run had 0.88 to 1.19 times their rate.

A worker now also reads 384 QUIC packets a turn instead of 128, which a turn of 6 ms reaches. Workers with a CPU each are pinned, because
a trace had shown two on one CPU in its worst stall. **Neither was measured by itself,** and a gateway with one core is pinned in any case.

The first version pinned every worker at its start, and restored the CPUs of that time. But the pacer measures the wait for a CPU only above 330 events a second,
and never with `max_batching_delay_us = 0`, so such a worker stayed behind any competitor. A worker is now pinned only while that wait is measured and short. It takes its
CPUs from the main thread each time, so it follows `taskset` and a container's changing cpuset. The figures above are from the first version.

## The result

The host was contended in nearly all of these runs, so they establish no change in the stall. The new build has this release's other changes too.
The storm is `bench run experiments/production-short.toml --quick --steering affinity` on all 32 cores.

| 0.2.0; new | gateway µs | instance µs | link packets | stall p99, ms |
|---|---|---|---|---|
| Affinity, 10,500 connections, the one uncontended run | 20.0; 18.3 | 21.6; 19.7 | 0.61; 0.52 | 16; 17 |
| That, two contended runs | 19.1, 19.5; 18.7, 19.3 | 23.9, 23.2; 23.9, 22.8 | 0.43, 0.49; 0.42, 0.43 | 171, 54; 170, 112 |
| Spread, 5,500 connections, the one uncontended run | 22.8; 21.6 | 38.8; 43.6 | 0.90; 0.89 | 57; 66 |
| Storm*, 6 ms | 20.4, 20.3, 24.4; 15.9, 21.5, 21.8 | 9.9, 10.1, 11.9; 7.5, 12.1, 12.2 | 0.45, 0.42, 0.54; 0.36, 0.54, 0.54 | 2,343, 545, 541; 1,516, 53, 44 |
| Storm*, 7 ms | 24.0, 25.0, 17.8; 23.6, 23.2, 22.3 | 13.4, 13.4, 9.6; 13.4, 13.1, 12.7 | 0.53, 0.59, 0.43; 0.57, 0.51, 0.51 | 48, 60, 71; 49, 144, 99 |

In the 6 ms storms, all of 0.2.0's runs and the first new one were invalid. With a budget of 0, three other storms had 116*, 55 and 92* ms.
**Spread gains nothing, and its instances cost 2 to 12% more.** Few of their events share a turn, so a sleep is probably often a second wake-up.
With one gateway, all 200 services' probes also fall on one core, so that row understates the capacity. An idle connection took 5,241 bytes against 5,228,
and the gateways' peak memory in the storm was 2% higher.

## Profile and roofline

**Wrong guess:** that less CPU time at one load means more capacity. A full worker's turns grow until it keeps up, which batches as well as
any delay. At 14,500 connections both builds took 15.1 to 15.4 µs. Only the cost that no batch shares limits capacity.

| share of a worker that is 90% busy, on a loaded machine | kernel | with the loopback peer's input and wake-up | user |
|---|---|---|---|
| TCP clients | 13% | 27% | 5% |
| QUIC clients | 10% | 17% | 22% |
| Links | 7% | 16% | 10% |
| epoll, handshakes, other | 2% | 2% | 2% |

The links are 26%, so links that cost nothing would give 1.35 times, and halving them 1.15. A gateway allocates 3.2 times for a message and an
instance 0.9 times, test service included. The allocator is under 3% of the gateway, so those remain. A QUIC recipient costs a send, the receipt
of its acknowledgement, and two visits to cold state in quinn; [earlier attempts](quic-fleet-cost.md) on each gained little, and none was added.
At 51,000 messages a second per core, a fleet gateway's 250,000 need 4.9 cores. That is an extrapolation.

## What else failed

- **Short turns.** An echo waits for up to four turns, so a burst's long turn counts four times. Taking at most 96 messages from the links in a turn
  (`experiments/turn-message-limit.patch`) should have made it wait once. At 10,000 connections the stall was 80, 72* and 82 ms, and with a limit of 24 it was
  63, 23* and 13, against 25, 22* and 12. Probably a busy link then waits for a whole round of the others; that was not traced.
- **One link for TCP and QUIC clients was not built.** It saves a quarter of the link packets, but its CPU gain above is 1% in one run and 14% in the
  other. QUIC connections stay behind in an upgrade, so the link must split first. Forking the tunnel changes the identity of streams in the SDK, in
  checkpoints and in replicas. Two tunnels on one socket need a step before the freeze that dials every service again. It is the largest gain that remains.
- **The sidecar does not batch.** Its event window is sized by round trips to its child, which a sleep would distort. [It does now](cold-turns.md).

## A smaller budget on a full core

[Release 0.3.0's runs](figures-0.3.0.md) had 0.75 to 0.84 times 0.2.0's rate in `fleet_echo_affinity`, and 0.95 times its capacity.
The hypothesis was that the budget's sleeps only add to the queueing on a nearly full core. **No variant beat the default beyond noise, so it stays.**

`experiments/latency-budget-variants.patch` selects a rule by the last digit of `latency_budget_us`. The *sleeps* are the worker's and the instances' turn intervals.

| value | rule |
|---|---|
| 6001 | The sleeps' budget is reduced by four times the mean turn, weighted by duration. |
| 6002 | The sleeps fall to zero as the worker's utilization rises from 70% to 90%. |
| 6003 | No sleeps. Link writes wait up to 2 ms. |
| 6004 | No interval is requested of the instances. |

The method is that above, with four clusters at once and the variants rotated over the cores. Each series had six rounds on a VM of its own.
The echo is `splice bench peers --proxies splice --cases fleet_echo_affinity --step-ms 300`, in thousands of messages a second.
No round was contended: the vCPUs waited at most 9 s in 137. No run had a wrong result. A single figure is a median.

| 12,500 connections, seeds 41 to 46 | stall p99, ms | median | echo | median |
|---|---|---|---|---|
| 0.2.0 | 110, 45, 29, 84, 149, 35 | 64 | 95, 91, 87, 113, 113, 91, 108, 91, 104, 113, 108, 108 | 106 |
| 6000 (default) | 28, 85, 20, 45, 59, 145 | 52 | 87, 84, 80, 91, 95, 113, 99, 99, 87, 77, 104, 77 | 89 |
| 2000 | 100, 55, 45, 84, 94, 85 | 84 | 84, 84, 87, 108, 87, 77, 108, 95, 113, 84, 104, 108 | 91 |
| 3000 | 65, 29, 68, 118, 43, 28 | 54 | 77, 87, 84, 84, 95, 95, 129, 87, 113, 95, 87, 113 | 91 |
| 6001 | 73, 48, 38, 26, 25, 77 | 43 | 104, 91, 84, 77, 113, 77, 73, 87, 73, 108, 80, 91 | 86 |
| 6002 | 36, 62, 25, 122, 34, 29 | 35 | 95, 91, 80, 91, 84, 91, 104, 91, 77, 77, 87, 87 | 89 |
| 6003 | 45, 58, 23, 18, 216, 38 | 42 | 108, 84, 80, 87, 84, 77, 91, 99, 104, 99, 77, 80 | 86 |
| 6004 | 46, 24, 40, 58, 27, 30 | 35 | 87, 80, 87, 84, 91, 80, 91, 91, 91, 118, 91, 91 | 91 |

Link packets per message were 0.42 to 0.49 on 0.2.0, 0.29 to 0.38 with the default, and 0.32 to 0.45 with the others. The second series had more runs of fewer variants.

| 11,500 connections, seeds 50 to 67 | stall p99, ms | median | gateway µs | instance µs | link packets |
|---|---|---|---|---|---|
| 0.2.0 | 45, 34, 21, 55, 36, 17, 14, 64, 47, 24, 34, 30, 53, 38, 25, 154†, 41, 28 | 35 | 18.7 | 21.6 | 0.56 |
| 6000 (default) | 64, 45, 55, 137, 21, 16, 29, 54, 27, 16, 36, 47, 36, 68, 35, 144, 23, 19 | 36 | 17.9 | 19.5 | 0.37 |
| 3000 | 51, 38, 31, 19, 30, 45, 76, 31, 12, 43, 32, 25, 43, 30, 81, 98, 20, 18 | 32 | 17.9 | 21.9 | 0.46 |
| 6004 | 21, 28, 27, 53, 41, 112, 15, 27, 19, 51, 22, 15, 30, 24, 13, 67, 25, 33 | 27 | 17.7 | 21.2 | 0.46 |

† Invalid: under 99% of the load was offered.

| second series | echo | median |
|---|---|---|
| 0.2.0 | 87, 95, 77, 95, 95, 123, 113, 118, 84, 99, 87, 80, 91, 91, 108, 118, 80, 87, 77, 77, 95, 87, 113, 104 | 93 |
| 6000 (default) | 99, 80, 77, 91, 91, 91, 113, 108, 95, 84, 91, 77, 84, 95, 77, 91, 84, 80, 77, 84, 77, 95, 104, 91 | 91 |
| 3000 | 91, 77, 80, 84, 95, 80, 84, 118, 95, 80, 95, 113, 91, 77, 95, 113, 84, 80, 77, 70, 91, 91, 84, 91 | 88 |
| 6004 | 77, 113, 73, 141, 91, 108, 84, 91, 113, 104, 104, 108, 84, 80, 108, 113, 80, 80, 84, 80, 84, 91, 84, 108 | 91 |
| 0 | 77, 87, 123, 84, 91, 99, 104, 91, 77, 91, 87, 118, 104, 80, 108, 77, 91, 91, 73, 91, 87, 104, 84, 104 | 91 |

- **The hypothesis is not confirmed.** The default's echo was 0.84 and 0.98 times 0.2.0's, and neither a smaller budget nor none raised it.
  The cause remains unknown. These echoes had 8 cores, and the earlier ones 15, so the instances shared three cores instead of six. That may hide an effect of the requested interval.
- **6004 deserves more runs.** Its median stall was lower in both series, but it beat the default with only 16 of 24 seeds (p = 0.15 in a two-sided sign test).
  It costs instances 9% more CPU time, and 24% more link packets. By extrapolation, those would exceed their target of 0.5 at 9,500 connections.
