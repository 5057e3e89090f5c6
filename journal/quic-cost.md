# The cost of QUIC in the gateway

## Problem

The target is twice a stock quinn relay: quinn and tokio, with one mutually authenticated TLS
connection to the backend for each stream. Both sides use the same QUIC library, so the gain has to
come from the tunnel and the event loop.

The storm has the same problem at a larger size: 30,000 QUIC connections with 2.5 messages a second
each. `experiments/quic-storm.toml` is that traffic on 12,000 connections and two gateways.

## Result

`splice bench peers --quic --step-ms 400` at commit 436d2fa, one proxy core, 4,000 connections, on an
otherwise idle 32-core AMD EPYC VM. Three benchmarks ran at once on separate cores. Median and range
of three runs, which alternated with runs of commit f922052 without the relay:

| case | Splice | relay | ratio | f922052 |
|---|---|---|---|---|
| Room broadcast, k/s | 50 (46-59) | 24 (23-28) | 2.09 | 48 (42-48) |
| Game ticks, k/s | 73 (67-73) | 32 (26-32) | 2.28 | 64 (64-64) |
| Echo on hot services, k/s | 84 (70-95) | 37 (37-40) | 2.28 | 80 (80-84) |
| Sparse echo, k/s | 40 (31-42) | 26 (21-28) | 1.54 | 35 (35-40) |
| New connections a second | 2,522 (2,239-2,751) | 1,074 (1,022-1,125) | 2.35 | 2,405 (2,021-2,490) |
| Bulk, Gbit/s | 2.84 (2.66-3.58) | 2.76 (2.31-2.78) | 1.03 | 2.54 (2.51-3.21) |
| Bytes per idle connection | 18,957 | 62,384 | 3.29 | 18,427 |

The geometric mean is 2.01, or 1.85 without memory. That meets the target **with no margin**: the
rounds gave 1.98, 2.05 and 2.05, and bulk 0.96, 1.29 and 1.23. The gain over f922052 is 7%, and
includes thin LTO and the event loop's pacing. Only for game ticks do the ranges not overlap. An
earlier ratio of 1.41 for game ticks was a single run, and most of the rise since is not a gain.

`experiments/quic_storm_cpu.py`, in the same runs, gave 1.40 (1.36-1.42) gateway cores against 1.51
(1.42-1.54), and 1.10 client cores for both commits. The clients lost a fixed 500 µs sleep between
those commits. With only the QUIC changes, on a busy machine, gateways and clients each took 14% less.

## Packets per message

`experiments/quic-ack-frequency.patch` counts them. The QUIC storm had 603,000 messages in 1,230,000
packets, or 2.04 each:

| packets | share |
|---|---|
| With stream data | 50% |
| MTU probes, four for each new connection | 4% |
| Loss probes, with no packet lost | 4% |
| Only an acknowledgement, of any of these | 42% |
| Flow control updates; keepalives | 0.1%; none |

Wrong guess: holding back an acknowledgement until the service replies would save a packet per echo.
quinn already puts it into the reply. A message that gets no reply within 25 ms costs two packets.

## Roofline and profiles

From here on, figures are from a shared VM with a load average of 30 to 70.

`experiments/udp-send` gives 6.4 µs to send and 1.7 µs to receive one packet.
An echo is one send, one receive and at most one received acknowledgement: 9.8 µs, or about 200,000
messages a second. A broadcast or a game tick is a send and a receive: 8.1 µs, or 120,000.

The gateway spent over 30 µs on a message of the storm. Its profile was 38% kernel, and the AES-GCM
loops under 1%. The rest was flat, with 1% or more in trivial accessors such as `tag_len`: cache
misses, one after another, along the pointers of quinn's 18 kB per connection. The VM has no hardware
counters to confirm that, but prefetching removed those entries. What remains:

| share of the gateway's time | storm | game ticks | sparse echo | bulk |
|---|---|---|---|---|
| UDP sends, with the loopback receiver's part | 19% | 28% | 16% | 8% |
| UDP receives | 4% | 5% | 6% | 3% |
| Link writes, mostly waking the instance | 19% | 18% | 33% | 12% |
| Waiting in the prefetch | 11% | 10% | 5% | |

The relay pays the same for UDP and quinn, and its backends busy-poll, so it wakes none. With one
message per link write, as in sparse echo, the tunnel has little to save. Bulk is also 13% AES-GCM and
9% copying, and both sides already fill their TLS records.

## Attempts

Segmentation offload, receive offload and `recvmmsg` were on from the start, in the relay too.

| change | measurement | kept |
|---|---|---|
| A timing wheel instead of an ordered set, and fewer timers while input is queued | The set was 6% of the profile at 60,000 connections. Echo rose from 80,000 to 91,103 and broadcast from 54,170 to 64,420. But the relay was 14% and 9% faster in those runs too, so the gain is not established. | yes |
| `sendmmsg`, 32 packets | 6.07 to 6.45 µs a packet, against 6.15 to 6.69. It needs unsafe code. | no |
| No ECN marks | 6.19 to 6.40 µs | no |
| Ask for one acknowledgement per ten packets | Bulk 3.73 to 4.18 Gbit/s, against 3.44 to 4.45, on the busy machine. quinn caps the requested delay at 25 ms on short paths, so sparse messages are acknowledged as before: 594,000 packets from the storm's clients against 586,000. | no |
| mimalloc 2.0 with large pages, by `LD_PRELOAD` | Medians of six runs: echo +24%, broadcast +9%, new connections -13%, bulk -18%. | no |
| mimalloc 3 as the global allocator | Storm: gateway CPU -6%, client CPU -7%. Instances took 67% more memory, and the control node 94%. | no |
| Thin LTO | Storm: within 2% | no |
| Huge pages, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=8388608` | Storm: client CPU -11%, gateway -1%. The gateway gains 8% only with `arena_max=1`, which makes its workers share a lock. | not in the gateway |
| Ask for acknowledgements within 1.2 s (`LONG_ACK_DELAY` in the patch) | Storm: gateway CPU -9 to -15%, client CPU -21%. But with 1% loss and a 40 ms round trip, stall p99 was 1,065 ms in three runs, against 149 to 164: a lost message waits for the next one. | no |
| 5 ms of allowance in `max_ack_delay`, both ways | quinn's timer equals the delay that it declares, so any lateness causes a probe. Loss probes fell from 20,900 to 860, and from 4,000 to 470 in a calmer run. CPU did not change. A lost last packet is sent again 5 ms later. | yes |
| Cancelled timers wake no worker; no receive timestamps | Not measured alone | yes |
| Remove the padding of clients' MTU probes before quinn parses it | Frame parsing was 11% of the profile of new connections. Not measured alone. | yes |

The storm figures are from pairs of runs at the same time on the same cores. Smaller effects need
`experiments/quic-variants.patch`, which changes the variant every 20 ms in one process. It times link
reads and QUIC work, without link writes. Ranges are over periods of 4 s after the warm-up:

| change | game ticks | storm | bulk | kept |
|---|---|---|---|---|
| Prefetch the connection and its heap blocks | -7 to -14% | -1 to -12% | ±2% | yes |
| The heap blocks' part of that | -3 to -8% | -3 to -10% | | yes |
| Two cache lines of each block, not eight | ±3% | -3 to -11% | | yes, 128 bytes |
| Prefetch to L2, not L1 | +5 to +15% | +2 to +10% | | no |
| Load the client's timer early | -6 to +3% | -9 to +6% | | yes, not established |
| Build up to 32 clients' packets, then send them | -2 to -5% | -1 to -10% | +1% | yes, except segmented sends |
| Relay an upload after each 32 KiB, not each batch | | | -1 to -5% | yes |
| That, with reused packet buffers | | | -4 to -7% | yes |

quinn's pointers are private. Forking it means maintaining 31,000 lines, and an arena per connection
means writing an allocator, so neither was built. `PrefetchBox` has the global allocator note the
addresses that a connection allocates in its first 64 operations. It costs 512 bytes a connection and a
thread-local test per allocation. An address is only a hint, so a stale one cannot corrupt anything.
[Huge pages later replaced that hook](quic-fleet-cost.md).

Wrong guess: overlapping the misses would hide most of them. The prefetch instructions themselves then
took a tenth of the time, probably in nested page walks, since huge pages still gain after it.
One buffer for a whole offloaded batch was not built, because one unread packet would retain 64 KiB.
