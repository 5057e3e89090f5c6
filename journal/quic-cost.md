# The cost of QUIC in the gateway

## Problem

The target is twice a stock quinn relay: quinn and tokio, with one mutually authenticated TLS
connection to the backend for each stream. Both sides use the same QUIC library, so the gain has to
come from the tunnel and the event loop.

## Result

`splice bench peers --quic --step-ms 400` at commit 72de6f5, one proxy core, 4,000 connections, on an
otherwise idle 32-core AMD EPYC VM. Three benchmarks ran at once on separate cores. Median and range
of three runs:

| case | Splice | relay | ratio |
|---|---|---|---|
| Echo on hot services, messages/s | 91,103 (87,241 to 103,747) | 41,771 (40,000 to 41,771) | 2.18 |
| Room broadcast, messages/s | 64,420 (61,688 to 67,272) | 33,636 (28,284 to 35,125) | 1.92 |
| New connections/s | 2,935 (2,382 to 3,005) | 1,284 (1,259 to 1,334) | 2.29 |
| Bulk, Gbit/s | 3.19 (2.87 to 3.57) | 2.25 (2.07 to 2.81) | 1.42 |

Their geometric mean is 1.92, or 2.15 with idle memory (3.4, see `quic-memory.md`).

**Game ticks and sparse echo have no valid figure**, so the target is not shown for the whole set.
They ran only on a machine with a load average near 100, where the generator was late in every run.
The ratios there were 0 and 0.48, and 1.76 in another sparse run with 300 services.

## Roofline and profiles

`experiments/udp-send` gives 6.4 µs to send and 1.7 µs to receive one packet, on that busy machine.
An echo is one send, one receive and at most one received acknowledgement: 9.8 µs, or about 200,000
messages a second.

The echo profile is 34% kernel. The rest is flat: no function exceeds 5%, and trivial accessors such
as `tag_len` take over 1%, which points at cache misses in quinn's 18 kB per connection. Bulk is 30%
kernel, 11% AES-GCM, 11% copying and 11% allocator. There the tunnel saves little, because both sides
already fill their TLS records. quinn needs an owned buffer for each packet. One buffer for a whole
offloaded batch would save allocations, but one unread packet would then retain 64 KiB. It was not built.

## Attempts

Segmentation offload, receive offload and `recvmmsg` were on from the start, in the relay too.

| change | measurement | kept |
|---|---|---|
| A timing wheel instead of an ordered set, and fewer timers while input is queued | The set was 6% of the profile at 60,000 connections. Echo rose from 80,000 to 91,103 and broadcast from 54,170 to 64,420. But the relay was 14% and 9% faster in those runs too, so the gain is not established. | yes |
| `sendmmsg`, 32 packets | 6.07 to 6.45 µs a packet, against 6.15 to 6.69. It needs unsafe code. | no |
| No ECN marks | 6.19 to 6.40 µs | no |
| Prefetch a connection's state (`experiments/quic-prefetch.patch`) | 3% less CPU on echo and 5% on broadcast, at 10,000 messages a second, alternating within one process. It needs unsafe, x86-only code. | no |
| Ask for one acknowledgement per ten packets (`experiments/quic-ack-frequency.patch`) | Bulk 3.73 to 4.18 Gbit/s, against 3.44 to 4.45, on the busy machine. quinn caps the requested delay at 25 ms on short paths, so sparse messages are acknowledged as before. | no |
| mimalloc 2.0 with large pages, by `LD_PRELOAD` | Medians of six runs: echo +24%, broadcast +9%, new connections -13%, bulk -18%. | no |

Wrong guess: holding back an acknowledgement until the service replies would save a packet per echo.
quinn already puts it into the reply.
