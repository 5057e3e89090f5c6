# The gateway's cost beside HAProxy and nginx

## Problem

The target is a geometric mean of twice the better peer over seven cases, with none below 1.
[The benchmark](../docs/contributing/peer-benchmark.md) defines them. The figures here are from an otherwise idle
32-vCPU AMD EPYC VM (Linux 7.3, loopback, BBR), with HAProxy 2.6.12 and nginx 1.22.1 on OpenSSL 3.0,
at commit b5d63341fb1a. Steps lasted 400 ms, and two benchmarks ran at a time on separate halves of
the machine. `experiments/gateway-options/compare.sh` repeats them. Identical runs differ by up to 30%
from their median, so smaller effects are invisible.

## Result

Three alternating rounds; memory is one run. The ratio is of medians.

| case | Splice | HAProxy | nginx | ratio |
|---|---|---|---|---|
| Room broadcast, k messages/s | 104, 84, 95 | 28, 34, 35 | 27, 35, 37 | 2.71 |
| Game ticks | 108, 141, 135 | 32, 32, 34 | 40, 44, 35 | 3.36 |
| Hot echo | 141, 118, 135 | 30, 38, 40 | 37, 46, 38 | 3.51 |
| Sparse echo | 50, 57, 52 | 31, 34, 42 | 40, 32, 32 | 1.54 |
| New connections/s | 3,388, 4,345, 4,212 | 320, 418, 400 | 521, 458, 540 | 8.08 |
| Bulk, Gbit/s | 5.96, 6.00, 6.09 | 4.81, 4.29, 4.77 | 3.85, 5.33, 5.00 | 1.20 |
| Idle bytes per connection | 8,260 | 61,326 | 71,282 | 7.42 |

The geometric mean is 3.2. New connections and memory owe part of their ratio to rustls against
OpenSSL 3.0; without those two cases it is 2.3. The peers' connection rate looked like a
configuration error, but a packet capture showed mostly resumed backend handshakes. An earlier single
run had bulk at only 1.03 (4.49 against 4.37), and round by round sparse echo was 1.24, 1.68 and 1.24.

## Roofline

`experiments/socket-roofline` times one 160-byte message on 4,000 cold connections. A send and a
receive together take 12.3 µs (median of six; 8.7 to 13.8), most of it in the loopback TCP path.

| | system calls per echo | limit, k messages/s | measured |
|---|---|---|---|
| Hot echo: link I/O is shared by many messages | 1 send, 1 receive | 163 | 135 |
| Sparse echo: each message has its own link write | 2 sends, 2 receives | 81 | 52 |

Profiles on the shared development machine agree. Hot echo spends 73% in system calls, 58% in `send`,
and no user-space function exceeds 2%. Sparse echo spends 17% in waking receivers. Bulk spends 55% in
system calls, 18% in AES-GCM and 12% in copies.

## Options

k messages/s in three rounds.

| option | sparse echo | hot echo | verdict |
|---|---|---|---|
| Default: one write per link and turn | 48, 35, 62 | 135, 147, 167 | |
| Hold small link writes for 2 ms while busy (`link_write_delay_us`) | 48, 52, 48 | 135, 141, 147 | No gain. Off. |
| Turns of at least 250 µs under load (`min_turn_us`) | 52, 50, 42 | 129, 129, 91 | Off; see below. |
| The kernel's 40 ms delayed ACK on links, for fewer pure ACKs | 50, 48, 52 | | Within noise, and loss recovery needs the short timers. |
| 100 links instead of 1,000 | 80, 77, 80 | | 1.7 times. |

- **Delays do not help sparse traffic.** At its limit an average link carries a request every 40 ms,
  so no delay within a 10 ms budget merges many. Busy links are already batched by long turns.
- **Spaced turns** cut the CPU share at 40,000 hot messages/s from 75, 78, 76% to 65, 75, 67%. But
  the median latency rose from 0.2 to 0.7 ms, and capacity fell. The switch was later replaced by
  [batching that starts only under CPU contention](batching-under-load.md).
- **Fewer links** is the one option that works, and smaller gateway groups provide it today.
  [One link per host](host-links.md) gains 1.0 to 1.5 times at seven services a host, and costs more
  CPU in total.
- **Tunnel acknowledgements** already ride on data or wait a second, so none were left to remove.
- **io_uring** with registered files and batches of 250 took 10.4 µs (9.9 to 12.3) for the pair above,
  15% less, mostly in the receive. That would be about 10% of a saturated gateway. On the loaded
  machine the same experiment showed no consistent gain. It was not integrated: it needs a second I/O
  path, because default container profiles block it. It is the largest known gain that remains.
- **Bulk** needed [larger client buffers](client-socket-buffers.md). On the shared machine, links
  with CUBIC gave 7.9, 6.8, 5.5 Gbit/s against 7.5, 6.8, 6.5. Links without `TCP_NOTSENT_LOWAT` gave
  8.5, 8.7, 7.6, but that queues megabytes ahead of a handover's messages, so the limit stays.

## Worker scaling

Hot echo with 8,000 connections: one worker 135, 135, 135 k messages/s; eight workers 867, 945, 867.
That is 6.4 times, with 12 services against 5.
