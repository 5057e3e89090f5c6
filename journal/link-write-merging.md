# Merging the small writes of a link

## Problem

With affinity a link has 125 connections, but a worker with spare CPU has short turns, and so still wrote
nearly one packet per request: 0.95 link packets a message for echo. Each also wakes the instance.

## Options

The third of the three runs in [the cost of the TLS path](tls-path-cost.md), which was the only quiet one. In
the other two, stalls of the machine merged packets by themselves. Each cell has the link packets per message,
the median latency in ms, and the instances' µs per message.

| option | echo, 40,000/s | game, 50,000/s | chat, 30,000/s |
|---|---|---|---|
| One write per turn | 0.95, 1.4, 22 | 0.59, 1.5, 12 | 0.59, 1.2, 23 |
| At most one small write per link in 2 ms (chosen) | 0.72, 1.8, 16 | 0.28, 3.3, 7 | 0.59, 1.1, 16 |
| The same in 4 ms | 0.53, 2.8, 13 | 0.28, 4.8, 7 | 0.58, 1.2, 22 |
| 2 ms, and turns of at least 1 ms | 0.66, 2.9, 17 | 0.28, 4.3, 7 | 0.58, 1.8, 17 |

The mean with 2 ms is 0.53 packets, against a target of 0.5. At its capacity, echo had 0.41. Chat flows from
the instance, so the gateway's writes do not affect it. Spread echo stayed at 1.38 packets and 1.2 ms.

Turns of 1 ms lowered the core's time per message by 13 to 39% at these rates. But they delay both directions,
and the capacity was 40 and 80 k/s against 95 and 134 (one run). They remain
[only under CPU contention](batching-under-load.md).

## When a write waits

The [earlier switch](gateway-cost.md) held every write until a common deadline, which also delayed quiet links
that had nothing to merge. Now the first write after a pause leaves at once.

Nothing waits unless about 300 distinct streams of the worker received data in the last 100 ms. A threshold on
the message rate was rejected on paper: one client that waits for each reply would reach it, and then be slowed.
Handover messages, 4 KiB of output, and credit that a bulk or window-limited sender needs never wait.

On a loaded machine, echo at 3,000 messages a second had a median of 1.12, 1.02 and 4.61 ms, against 0.97, 1.16 and
2.75 without merging.
