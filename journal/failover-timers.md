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

`splice bench run --quick --steering affinity` ran `production-host-loss.toml` on 32 virtual cores, shortened to 23 s with a drain of 4 s: one host crashes at 12 s, and one pauses for 4 s at 17 s.
The peak is the leader's peak delay of heartbeats around the faults.

| build | CPUs' wait for their host, s | peak, ms | storm p99, ms | recovery p99, ms | needless failovers | late recoveries | valid |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 297 | | 5,669 | 1,073 | | 2 | No, and 848 resets |
| With the second observer | 43 | 36–48 | 268 | 1,524 | 0 | 24 | No: lag 5.3 ms |
| The same | 45 | 33–43 | 201 | 852 | 0 | 55 | Yes |
| The same | 184 | 237–313 | Not kept | 2,933 | Not kept | Some | No |

The run of 0.4.0 was starved, so it is no baseline. Its earlier figure on the whole workload is 590 ms, so **this is probably a regression.** Two things are unexplained:

- In the second row the peak allowed a timeout under 200 ms, yet the services of one move had a median stall of 1,253 ms. That matches both the default timeout of an unconfirmed query, and a pair's own longest timeout with its answer delay (1,258 ms), which 0.4.0 has too.
- Every run failed gate 5 by its late recoveries: messages that arrived over 2 s after their service had left the host. All that we saw belong to the paused host. The shortened
  schedule has not run on an earlier build under the same conditions, so we do not know whether the schedule, this change or another causes them.
