# State copies when addresses are scarce

## Problem

Six of 160 random small workloads missed their 10 s move deadline. All had one or two spare addresses
and 4 MB of state. A move holds a second address while it copies, and the copy is paced at 4 MiB/s, so
each address allowed one move a second on an idle machine.

## Options

| option | outcome |
|---|---|
| No pacing | Not built. It doubled the freeze on many machines; see [full-size.md](full-size.md). |
| No pacing for any move that was queued | Not built. A storm's own pacing queues nearly all its moves. |
| No pacing for a move that was queued for 500 ms and took its pool's last address (chosen) | Below. Few such moves run at once, since addresses limit them. |

## Result

Five of those workloads, one run each, before and after. The table has each one's first `moves` entry.

| moves | spare addresses | longest round before, s | after, s | stall p99 after, ms |
|---|---|---|---|---|
| 15 | 1 | 16.1, unfinished | 1.6 | 5 |
| 21 | 1 | 11.7, unfinished | 4.9, with `map_delay` | 15 |
| 30 | 2 | 13.1 | 2.8 | 11 |
| 20 | 1 | 10.8 | 1.4 | 10 |
| 21 | 1 | 14.6, unfinished | 1.3 | 16 |

The effect on a constrained network was not measured.

Two workloads with one spare address still miss their deadlines: a paused source keeps that address for
its target, so every other move waits. In a third, a pause queued eight moves of one service, and at
1.3 s for each paced copy the last was late.
