# A failover in 150 ms

## Problem

When a host dies, its clients stall for about 390 ms. The target is 150 ms, with no needless failover under saturation. **It is missed.**

Two commits, a restore and a redial take 15 to 20 ms. The rest is waiting: 250 ms until the replica reports the silence, and 75 to 110 ms for the holder or
[its agent](bugs/slow-network-drops-replicas.md) to answer control. The floor is the longest stall of a live machine, because no observer can tell that from its death.

## Attempts

`experiments/host_pause_stall.py` stops the host of a holder with one client, five times for each build. `experiments/slow_hosts.py host` counts the instances that 40 short stalls of
hosts replace, with seeds 2 and 3. The debug builds ran side by side, on 32 cores at a load average of 60 to 100.

| build | stall, ms | needless replacements |
|---|---|---|
| 0.4.0 | 367 (344–370) | 13, 6 |
| With the agent as a second observer | 386 (375–410) | 5, 0 |
| That with `experiments/short-failover-timers.patch` | **194** (162–197) | 5, 6 |

The patch reports a silence after 60 or 80 ms, gives the agent 20 ms and two round trips, and plans every 10 ms. Its parts were not measured alone.

**It is not applied.** A host that stalls for 150 ms in a quiet cluster would lose its instances. And a report is not free, although it no longer replaces anything
alone: it costs three commits, and each gateway of the group one TLS handshake. In [the run with 2,000,000 connections](zone-loss-fleet.md), a probe's p99 was 120 to 270 ms before the fault, so
most of its 4,000 pairs would report again and again.

| option | why it was not built |
|---|---|
| Short timers only while the leader sees timely heartbeats | The most promising. Every change of that state must reach every instance, and under saturation it gains nothing. |
| Ask the host's kernel, from the peer and two gateways | The agent's heartbeat already excludes a starved instance. A stalled machine has a silent kernel too. |
| A closed connection as evidence | It helps only if the processes die and the kernel lives. A live agent reports that exit at once anyway. |
| The deposed holder becomes the replica | It would make a needless failover cheap, and so allow the patch. |

## Under saturation

`splice bench run workloads/production-host-loss.toml --quick --steering affinity` ran on 32 virtual cores, which it saturates, alternating with 0.4.0. Each build used its own generator.
The peak is the leader's peak delay of heartbeats. The restore is the time from a replica's report until it restores.

| build | CPUs' wait for their host, s | peak, ms | restore, ms | storm p99 of chat; games, ms | recovery p99, ms | gates | valid |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 38 | | 89–179 | 975; 6,259 | 909 | Failed: stall and deadline of moves | No: lag 5.7 ms |
| 0.4.0 | 37 | | 89–180 | 483; 5,046 | 1,810 | The same | No: 6.0 |
| Now | 94 | 39–63 | 109–420 | 1,262; 10,420 | 1,253 | The same | No: 7.3 |
| Now | 16 | 53–151 | 109–380 | 326; 465 | 709 | Passed | No: 5.3 |
| Now | 0 | 14–67 | 89–240 | 184; 504 | 1,475 | Passed | Yes |

No failover of this release was needless. The second observer adds up to 240 ms, and no replica waited for the default timeout. So the timers explain at most 0.7 s of a recovery.
We did not profile the rest, which 0.4.0 has too.

**A false alarm of the benchmark.** Three earlier runs, shortened to one crash and one pause of 4 s, had a recovery p99 of 852, 1,524 and 2,933 ms, the last on a starved machine. All failed gate 5, the first two by 55 and 24 late
recoveries, although no client had waited 2 s. The benchmark's service times its input too, and a deposed holder that resumes reads what its successor has long handled. The benchmark now ignores those samples:
7 in the table's last run, and 20 in a fourth shortened run. Neither had a late recovery. That fourth run failed gate 5 by its games' storm, at 2.9 s.
