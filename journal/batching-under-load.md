# Batching only while a loop competes for a CPU

## Problem

The storm on one machine had a p99 stall of 80 to 180 ms, with a pause of 1 ms. A run without moves
was almost as late (59 ms), so the handover was not the cause.

The figures are from the storm with its full traffic, shortened to 18 s, on a 32-vCPU AMD EPYC virtual
machine. They are the stall's p50/p99 in ms, and single runs unless a list is given. That machine's
speed varies by about 1.5 times with its neighbours, which hides any effect below a factor of two.

## Roofline and profile

The storm delivers 380,000 messages a second. With the link frames that is about 650,000 loopback
packets, and at [12 µs each](gateway-cost.md) about 8 cores in the kernel. Measured, user plus system:

| | AMD EPYC | Intel Xeon |
|---|---|---|
| Gateways | 4.2 + 6.3 cores | 2.5 + 2.8 |
| Clients | 3.4 + 3.2 | 2.5 + 1.4 |
| Instances | 3.3 + 3.2 | 2.0 + 1.3 |

The profile is flat. `send` on TCP sockets is 35% of a gateway, most of it the receiver's side of the
loopback path, and the largest function of ours is the [QUIC prefetch](quic-cost.md) at 4%.

On the AMD machine 5 to 7 cores were idle while tasks waited for a CPU. A trace of the scheduler showed
why: the kernel tends to wake a receiver on its sender's CPU. So each write to a sleeping peer cost the
sender a wakeup and often its CPU, and a gateway's turn took 9 ms at p99.

**Wrong guesses:** BBR's pacing timers; and that the machine was simply out of cores.

## What did not solve it

| change, from 79/178 | stall |
|---|---|
| Everything at nice 0 | 77/178 |
| Instances at nice -15 too | 57/155 |
| That, with a scheduler slice of 200 µs for instances | 51/90 |
| Short slices for every process | 82/223 |
| Huge pages for the heaps | 70/164 |
| Huge pages and thin LTO (kept: LTO, and huge pages for the load generator's clients) | 52/85 |
| Four workers per gateway | 51/98 |
| Each worker pinned to a CPU | 26/108, invalid by generator lag |
| Separate CPUs for gateways, clients and instances | 73/161 |
| Gateway turns of at least 1 ms, alone | 47/86 |
| Prefetching a client's TLS state (`experiments/tls-prefetch.patch`) | The same CPU time in three pairs of runs |

## Sleeping on a timer

A loop that sleeps out a fixed interval is not woken by its senders, and handles several messages a turn.

| fixed interval | stall |
|---|---|
| Instances 2 ms | 46/111 |
| Instances 4 ms | 30/48 |
| That, and clients and gateways 1.5 ms | 17/28 |

But a fixed interval taxes every deployment that has CPU to spare. It had lowered a dedicated gateway's
capacity and tripled its median latency ([costs](gateway-cost.md)). The loop's own busy share cannot tell
the cases apart, because a gateway at a third of its capacity is already 76% busy.

The time that the thread waits for a CPU can. `splice_io::Pacer` reads it from
`/proc/thread-self/schedstat` ten times a second. The interval rises from zero to its limit as the mean
wait goes from 30 to 55 µs, and applies only if half an event is expected in it. Requiring 1.1 events
left the many quiet instances unpaced, and gave 26/45 against 16/30. A paused service is never paced. A
source keeps batching while it copies state ahead, because it is then the busiest process.

## Each part's own gain

Stall p99 in three alternating runs, on the AMD machine in a slow and noisy hour:

| | stall p99, ms | generator lag p99, ms |
|---|---|---|
| All three loops batch | 60, 107, 124 | 3.5 to 4.0 |
| Not the instances | 140, 208, 45 | 2.4 to 4.4 |
| Not the gateways | 116, 317, 94 | 3.7 to 5.0 |
| Not the clients | 134, 127, 201 | 14 to 23: invalid |
| None | 264, 453, 485 | 10 to 17: invalid |
| All three, and a 200 µs slice for instances | 53, 163, 106 | 2.7 to 3.9 |

Together they give a factor of four, but part of it is the load generator's, and its clients had a fixed
0.5 ms sleep before. No product loop's own gain in the stall stands out from the noise. The gateways' part
is 1.1 times by the median. The slice was not adopted.

CPU time is steadier. In five alternating runs on the Intel machine, beside other work:

| instances' limit | their cores | probes' median lateness, ms | stall p99, ms |
|---|---|---|---|
| 0 | 4.5, 4.9, 4.1, 4.0, 3.9 | 5.0, 4.9, 4.2, 3.2, 3.8 | 91, 71, 41, 45, 18 |
| 1.5 ms | 4.5, 3.9, 3.8, 3.7, 4.2 | 5.3, 4.5, 4.2, 3.8, 5.0 | 80, 23, 43, 31, 62 |
| 3 ms (chosen) | 3.6, 3.9, 3.2, 3.3, 3.1 | 6.0, 6.1, 4.7, 4.8, 4.3 | 107, 87, 42, 40, 20 |

So an instance saves a fifth of its CPU time, and pays about 1 ms of median latency while its machine is
contended. It does not improve the stall where the other work sets the tail.

Those tails were often near 40 ms, which suggested a delayed TCP acknowledgement. But QUIC had them too.
In four traces of the scheduler, which caught tails of up to 28 ms, no gateway or client waited 12 ms for a
CPU or blocked for 5 ms. Only instances did, at nice 0, up to 15 ms behind tasks of higher priority.

## A regression: round trips for credit

`slow-readers` went from a stall p99 of 11 ms to 35. Its timeline showed the same 35 ms in every
broadcast period, also before the first move, and on every protocol. It vanished without the 96,000 idle
connections. They shrink the base window to a few hundred bytes on that budget, and stuck readers hold
the rest. A 4 KiB message then takes several round trips for credit, and each paid both ends' intervals.

Skipping one sleep would not do, because an unrelated event starts the next one. So a tunnel reports a
grant that was too small for its backlog, and the loop then stops pacing for one interval.

| three alternating runs, stall p99 in ms | `slow-readers` | storm |
|---|---|---|
| Before | 32.5, 33.3, 34.6 | 37.9, 20.1, 21.4 |
| Suspend at every blocked stream | 8.9, 9.0, 9.2 | 25.9, 29.2, 27.3 |
| Suspend only after a grant that was too small (chosen), measured separately | 10.1, 8.6, 20.0 | 23.4, 16.4, 15.7 |

The second row may have cost the storm something: its instances suspended 340 times a second in all.

Batching does not change the capacity for sparse echo: 57, 67, 67 k/s without it, and 59, 67, 59 with it.

## Limits

- The wait does not include time that a hypervisor steals.
- The sidecar does not batch: a reply from its child would wait for a whole further interval.
- The gain needs the gateways' priority. With every process at nice 0 the storm gave 37/65 against 16/30.
