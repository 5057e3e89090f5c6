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
