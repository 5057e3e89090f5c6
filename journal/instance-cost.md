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
