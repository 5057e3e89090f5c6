# An instance's cost for each message, and the stall at production traffic

## Problem

With `production.toml` on one machine, all cores were busy and instances waited three times as long as
they ran. An instance spent 21 µs on a message, although a pipelined echo costs it 0.5 µs. Its profile is
flat: 40% kernel, with context switches (15%) and cache misses in hash lookups (4%) at the top.

## Roofline

The cost is that of a wake-up, not of a message. At full size, the 200 instances used 5.9 cores at 62,000
wake-ups a second, and 4.8 cores at 41,000. That is 52 µs for a wake-up with cold caches and its link
writes, and a remainder of 2.7 cores, or 6.3 µs a message. The remainder includes the test service's own
work. So there are two ways down: fewer wake-ups, and less memory touched in each.

## Visiting only what was used

Each turn walked all tunnels, links or sockets about eight times: for timers, events, input, output and
the next deadline. With 40 gateways that is several hundred cold cache lines.

| option | outcome |
|---|---|
| Remove the walks one by one with flags | Rejected on paper: the first remaining walk takes the same cache misses. |
| Explicit dirty lists, as in the gateway | Rejected: the handover changes links in many places, and one missed mark would hang a stream until an unrelated event. |
| A map that marks each entry that is borrowed mutably | Built. A debug assertion checks in the simulator that no clean link has output. |

The tunnels' sweeps, which woke the instance once a second each, now share their wake-ups.

## Batching for longer

The [pacer](batching-under-load.md) reached its limit of 3 ms at a mean wait of 55 µs for a CPU, but
instances waited 150 to 750 µs. The interval now keeps rising with the square root of the wait, up to 5 ms.
A lightly contended instance behaves as before.

Three chat services of 500 connections behind 40 gateways, on a loaded machine, took 71 and 84 µs a
message before both changes (a third run gave no figure), and 39, 37 and 37 after. The probes' median
lateness rose from 3.4 ms to 4.2–5.2.

**Tried without keeping:** counting a timer's turn as an event, so that quiet services are paced too. The
figures just above include it. With one link for each instance, the cost rose from 37, 40 and 37 µs to 42,
50 and 39. A sleep that ends without work is a second wake-up, which is the likely cause.

## What decides the stall

One sweep of `production.toml`, shortened to one round of moves, on an otherwise idle 32-vCPU AMD EPYC
machine. The build had the tracking map. Each row is one run, in this order. The host was getting quieter:
it withheld about 3 CPU-seconds from each of the first three runs, and 0.1 from each of the last four. **So
only the large differences between neighbouring rows mean anything.**

| variant, with affinity | stall p99, ms | gateway, instance µs | link packets | instances' cores: running, waiting |
|---|---|---|---|---|
| None | 47, 51 | 24.2, 13.8 | 0.53 | 6.1, 20 to 25 |
| Spread instead | 61 | 27.5, 15.9 | 0.84 | 7.0, 39 |
| [Fewer TCP ACKs](link-overhead.md) | 59 | 24.2, 13.7 | 0.50 | 5.9, 19 |
| Huge pages for every heap | 44 | 22.9, 13.3 | 0.53 | 5.8, 14 |
| A scheduler slice of 200 µs for instances | 37 | 23.5, 13.8 | 0.53 | 6.1, 14 |
| Instances at nice -15 too | 38 | 22.9, 14.2 | 0.53 | 6.1, 6 |
| CUBIC instead of BBR | 25 | 23.0, 13.6 | 0.54 | 5.9, 9 |
| 12 client processes instead of 23 | 19 | 23.3, 13.7 | 0.58 | 5.9, 9 |
| Batching limits of 5 ms (instances) and 3 ms (gateways) | 27 | 23.2, 11.3 | 0.49 | 4.8, 5 |

Six cores were idle while the instances waited. The benchmark gives gateways and clients nice -15, and 39
such processes leave no core of 32 to the instances. A game of 2,000 players then runs only in the gaps of
its neighbour, and the games had the worse stall in all but the last two rows. The generator now uses three
eighths of the cores, or more processes if one would pass 40,000 messages a second. That also took the
probes' median lateness from 6 ms to 4.4. **It is a gain of the generator, not of the product.**

## Against release 0.1.0

Commit `6c5f68b`, which also has the gateway's io_uring and QUIC changes, alternated with 0.1.0 under one generator
on the same kind of machine. The files were shortened to one round of moves. The shorter ramp made the generator
start 18 client processes for `production`, so **these runs do not test the 12 that the whole file gets**. Every
run was valid and passed every gate. In the first round the host withheld the most CPU time, mostly from 0.1.0's
runs and the leader's crash.

| case | stall p99, ms | target | median gateway, instance µs | link packets |
|---|---|---|---|---|
| `storm`, 0.1.0 | 29, 23, 24 | | 26.6, 16.9 | 0.74 |
| `storm` | 31, 17, 20 | Met: no slower | 24.8, 16.4 | 0.82 |
| `production`, 0.1.0 | 90, 49, 39 | | 26.7, 15.9 | 0.88 |
| `production`, spread | 69, 82, 59 | Missed: 50 | 26.6, 16.3 | 0.93 |
| `production`, affinity | 31, 32, 43 | Missed: 25 | 23.5, 13.4 | 0.61 |
| That, with a gateway killed | 27, 33, 28 | Met: 0.9x | 23.8, 13.7 | 0.61 |
| That, with the leader killed | 60, 33, 41 | Met: 1.3x | 22.9, 13.4 | 0.61 |

- **Spread is worse than 0.1.0 by the median.** Between moves its probes were no later. Its worst second, 49 to 68 ms
  against 26 to 29 in the two quiet runs of 0.1.0, came within 2 s of the move requests. The cause was not traced.
  Process starts, the new copy pauses and the link handshakes all fall there.
- **Instances cost what they did in 0.1.0** at 16 links each, although they wake 40,000 times a second instead of
  56,000 and wait about half as long. By the 52 µs above they should have saved 0.8 cores. Either that estimate is
  too high, or other changes since 0.1.0 have used the saving.
- **Link packets rose**, from about 0.5 in the sweep to 0.61. Less contention means smaller batches, and the sweep's
  run with 12 client processes had 0.58. With io_uring the kernel also reads a link before the gateway sets the ACK
  mode. The two causes were not separated.
- **A gateway's crash** leaves the profiles flat. Its worst second, 34 to 41 ms, comes about 5 s after the requests,
  soon after the restart. Two instances then waited 53 ms for a CPU while running for 1 ms. The leader's crash was
  profiled only at a fifth of the size, where the control nodes used 0.2 cores.
