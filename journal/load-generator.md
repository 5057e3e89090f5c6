# The load generator

## Problem

A stall is one sample per connection per move, over both directions. The windows are known only to
the driver, and the upstream half only to the service. A fleet run has 2,000,000 connections on
machines without a shared disk, and a soak has 20 million samples. The generator also has to share
32 cores with the cluster and keep its own scheduling lag under 5 ms.

## Where the samples are joined

| Option | Size | Outcome |
|---|---|---|
| Log each message, join afterwards | 5 million records a second at fleet size | Rejected on paper |
| Send upstream lateness back in the stream | Changes the offered load | Rejected on paper |
| Announce moves to each process, and stream one value per connection per move to the driver | About 15 bytes per sample, kept for 15 s | Built |

The third needs no result files, and a killed process loses only its last seconds. It failed twice
at fleet size:

- Reporting twice a second, 420 processes sent the driver about 5,000 packets a second, so 4,200 would
  have filled its network. The interval now grows with the fleet, and announcements wait for the next pong.
- With fewer pings, the clock error bound rose from 2.3 to 14.9 ms at p99, which made the run invalid.
  The processes of one machine now share their best estimate.

Two wrong guesses showed in the same run. Closing 2,000,000 sessions within 4 s left 148,838 of them
unfinished. And each of those counted as infinitely late for its whole silence before the close, which
for a quiet client reached back into earlier storms. Now only an unanswered echo extends the loss backwards.

## Checking a broadcast

A payload that depends on its connection and offset cannot be broadcast. Per-member copies would not
exercise the tunnel's broadcast frame, so a room shares one payload, and its tag enters a hash chain
that keys the member's next unicast message. A missing, repeated or reordered broadcast fails there or
at the end message.

## CPU

**Wrong guess:** 15 µs per message, and so 6 cores for the storm's 380,000 messages a second. With 13
processes, every client thread was saturated on an idle 32-core virtual machine, and the lag was above
100 ms. The profile was flat: 46% kernel, no function above 4%, and about a third in sleeping and waking.

These figures come from a machine that other work kept at a load average of 50 to 130, with both
variants running at the same time, once, at a quarter of the storm.

| Change | Effect | Kept |
|---|---|---|
| Huge pages for the heap | Client user time 1.0 to 0.9 cores, 7% more memory | Not at first. The benchmark now sets the variable, which saves the QUIC clients 11%. |
| CPU priority, 20,000 messages per process instead of 30,000, a separate queue for short timers, no allocation per WebSocket header | Lag p99 73 to 5.4 ms. Measured together. | Yes |
| A busy loop sleeps out its turn instead of polling | 2.65 to 2.2 client cores with 0.3 or 1 ms in every process, in separate runs | Yes, 0.5 ms in clients. Later replaced by [batching under contention](batching-under-load.md). |

Acknowledging QUIC packets less often would save more, but real clients do not, so it was not tried.

## The test service's own share of the pause

The service first copied only its state pages ahead, and put its sessions into the final snapshot.
At 60,000 connections that snapshot was 7.4 MB, and took about 80 of the pause's 111 ms. Each session
is now a part with dirty tracking. Median export-to-import time in three runs, both variants at the same
time on the same busy machine:

| Connections | In the snapshot | Copied ahead |
|---|---|---|
| 2,000 | 4.2, 4.1, 3.8 ms | 1.4, 1.0, 1.1 ms |
| 10,000 | 24.3, 39.7, 24.8 ms | 3.6, 8.4, 5.4 ms |

At 60,000 connections on a CPU-starved service it gained nothing (97 and 154 ms against 96 and 111 ms).

## Workloads that did not fit

The first `matches` (4,000 players) and `storm-500` (the storm's message rates) each took over 20 cores.
On the busy machine they failed the stall gate, with bystanders nearly as late as the moving services,
and TLS handshakes timed out in the ramp. The shipped files have half the players and a quarter of the rates,
with fewer probes and longer ramps.

That was not enough, and the real cause was the scheduler. Each process has its own session, so a
gateway got the same CPU share as each instance: under half a core at a load average of 160. One run each,
with 100,000 connections:

| Gateway priority | `matches`, stall p99 | `storm-500`, stall p99 | `storm-500`, longest round |
|---|---|---|---|
| Default | 3,785 ms | 2,212 ms, 1,710 handshakes timed out | 12.3 s |
| Nice -15 | 222 ms | 126 ms, no reset | 7.9 s |

So the benchmark now raises the priority of gateways as well as clients, where it is allowed to.

## At production traffic

At a fifth of `production.toml` (85,000 messages a second), the clients took 2.1 cores, or 25 µs a message.
The gateways took 36 µs and the instances 21. Both profiles were flat again.

- **Clients:** 48% kernel. UDP sends took 16% and TCP sends 8%, half of which is the gateway's input on
  loopback. Reads took 13%. The largest function was the prefetch of QUIC state, with 4.5%, and none of
  the generator's own was above 2%.
- **Instances:** 44% kernel, with 21% in sends and 14% in task switches. No function of the test service
  was above 1.5%. What can be saved there is in the SDK's sends and wake-ups, which are the product's.

Three changes to the clients were tried at a tenth of the size. All four variants ran at the same time,
three times, on a machine with a load average near 90.

| Variant | Client cores | Lag p99, ms |
|---|---|---|
| Unchanged, three processes | 1.09, 1.16, 1.08 | 5.1, 6.1, 7.0 |
| Every turn lasts at least 1 ms | 1.10, 1.13, 0.85 | 4.7, 4.9, 5.3 |
| 4 UDP sockets instead of 32, for fuller `recvmmsg` batches | 0.99, 1.36, 1.08 | 5.6, 5.1, 5.9 |
| Two processes, for fuller turns | 0.84, 1.05, 1.10 | 8.8, 12.1, 49.2 |

None was kept, so the cost per message is unchanged. In the run with 0.85 cores the gateways were a third
cheaper too, so that was probably the machine. A fixed turn had slightly less lag, but adds up to 1 ms to
every measured lateness even on an idle machine. Fewer processes make the run invalid. The first two
variants are in `experiments/generator-variants.patch`.

## One generator

The workload, `bench peers` and `bench wave` each had an event loop, a table of connections and timers. They now share `Generator`,
and each supplies a `Traffic`. One message format for all three was not tried, since it would change what `bench peers` measures.
The merge added 115 lines: the trait and its arguments cost more than the two loops did. A wave's client now advances once for
consecutive packets, as the others did. `bench matches` keeps its tokio client, which sends one message.

Before and after, alternately, on 32 virtual cores with two cases at a time:
`splice bench peers --proxies splice --step-ms 400 --connections 2000`, and `splice bench wave --quic`.

| case | before | after |
|---|---|---|
| `room_broadcast`, thousand messages/s | 62, 62, 50 | 64, 67, 108 |
| `hot_echo` | 113, 99, 104 | 104, 91, 226 |
| `game_ticks` on QUIC | 42, 42, 37 | 46, 50, 67 |
| `bulk_throughput`, Gbit/s | 4.40, 4.28, 4.38 | 3.87, 3.67, 6.32 |
| `new_connections`, a second | 2,812, 2,959, 3,159 | 3,258, 3,195, 3,819 |
| Wave, connections a second | 2,059, 2,167, 2,057 | 2,269, 2,092, 3,272 |

The gateway was still the limit: 98-102% CPU in the closed loops, and a scheduling lag of at most 0.3 ms at each capacity.
The host was noisy, and in the last run the CPUs waited a quarter as long for it. The other runs differ by up to 19% either way,
so a smaller change is not excluded. Bulk was 12-14% lower in both, which was not traced.

### Bulk was not slower

The two lower figures were noise: one run of 0.8 s varies by more than that. Three generators ran in turn, 14 times each, on the same
nodes and services (`f19837d`) at a load average near 60:
`splice bench peers --proxies splice --cases bulk_throughput --step-ms 400 --node-binary FILE --service-binary FILE`.

| generator | median, Gbit/s | range | standard deviation |
|---|---|---|---|
| Its own loop (`cd4dd64`) | 8.01 | 6.91–8.93 | 0.58 |
| Merged (`f19837d`) | 7.88 | 7.31–9.20 | 0.56 |
| Owned by the traffic (`96c1574`) | 8.15 | 6.82–9.91 | 0.75 |

An earlier set of nine runs each gave medians of 8.85 and 9.21 for the first two. The first suspect was the send buffer, which the
merge allocates again for each step. There was no loss for it to explain, so it stays.

### The players of `bench matches`

They now run on the generator, on a thread beside the matchmaker's API calls. A waker passes each match on, because polling would add up
to 1 ms to the figure. A player writes its WebSocket bytes over the TLS transport: the workload's decoder accepts no text frame, and a
match of release 0.2.0 greets with one. A reset in the TLS handshake now counts as a refusal, where it ended the run.

From the start to the greeting, the medians differed by 8.2, 9.2 and 11.3 ms with the tokio client, and by 8.2, 8.2 and 10.2 ms now
(`--count 500 --rate 100 --lobby --lifetime-ms 300`, alternately, on the same busy machine).
