# What is left to gain in the gateway's own code

## Problem

The targets are 3.5 times the better peer's TLS messages per core with affinity, and a QUIC broadcast near the cost of a bare send.
The plan was to reach them by removing allocations and cache misses. **Both targets are missed, and no change here made the gateway faster.**

## Profile

`perf record -C` on the gateway's core, for 3 s of `splice bench peers --rate N` over veth, at commit `9b314da`. Each column is one run on an 8-vCPU AMD EPYC VM.
The last two were overloaded.

| share of the core | TLS chat, affinity, 80 k/s | TLS game, spread, 59 k/s | QUIC chat, affinity, 46 k/s |
|---|---|---|---|
| Send calls | 44% | 35% | 20% |
| Soft interrupts, mostly IP, TCP and UDP input | 35% | 41% | 17% |
| Receive calls | 4% | 9% | 7% |
| `epoll_wait`; `TCP_QUICKACK` on links | 1%; 0.9% | 3%; 1.4% | |
| All of user space | 13% | 18% | 59% |
| Idle | 16% | 7% | 0% |
| Busy µs per message | 10.4 | 16.2 | 21.6 |

An interrupt that arrives during a call counts in both rows.

## Roofline

**TLS.** User space is 16 and 19% of the busy time, ciphers included. A gateway whose own code cost nothing would gain 1.19 and 1.23 times, which takes chat's 2.6
times the better peer to 3.1. The largest functions are `serve_clients` at 2.1% and `handle_stream_frame` at 1.6%, and no allocator function reaches 0.3%.
3.5 times is 118 k/s for chat, or 8.5 µs, and the kernel alone took 8.7 in the profile (on another VM). **Wrong guess:** that the layout of hot state could close the gap. That work was not started.

**QUIC.** The kernel takes 8.8 µs per message, for the send and for the client's acknowledgement. The other 12.8 are spread over quinn, the keys, the allocator (4.4%) and
Splice. Only two functions in user space exceed 2%: quinn's `poll_transmit` and `SendStream::write`.

## The latency budget and io_uring

Chat had a p99 of 11 ms while its core was 16% idle, so the batching delays looked like the limit. `splice bench peers --step-ms 300`, thousands of messages a second, in three
alternating rounds with one binary. Each case had half of an idle 32-vCPU VM, whose vCPUs waited under 0.5 s in each run.

| with affinity | chat | over the better peer | game | over the better peer | link packets: chat; game |
|---|---|---|---|---|---|
| nginx | 34, 32, 32 | | 40, 31, 38 | | 1.97; 1.06 |
| HAProxy | 32, 38, 34 | | 32, 37, 42 | | 1.97; 1.06 |
| epoll and a budget of 6 ms | 87, 77, 99 | 2.6 | 104, 108, 104 | 2.7 | 0.34; 0.25 |
| `latency_budget_us = 2000` | 77, 118, 95 | 2.8 | 108, 108, 113 | 2.8 | 0.41; 0.38 |
| `io_driver = "auto"` | 108, 108, 87 | 3.2 | 118, 104, 95 | 2.7 | 0.31; 0.27 |
| Both | 104, 113, 87 | 3.1 | 108, 118, 118 | 3.1 | 0.41; 0.32 |

Both together gain 14 and 19% in the median, but the ranges meet. The smaller budget alone halves the game's median latency, from 6.5 to 3.2 ms, for half as many link packets again.
The defaults stay: [production traffic](latency-budget.md) needs a larger budget for its link packets, and io_uring [loses on shared cores](io-uring.md) and lengthens upgrades.
The same search on the 8-vCPU VM gave 5 to 141 k/s. It failed with the core mostly idle, so it compares nothing.

## Compact header keys

AES and rustls's header protection were 4.2% of the QUIC profile, for one block per packet, which suggested cache misses. Header keys now keep only their bytes and are
expanded for each packet, [as packet keys are](quic-fleet-cost.md). Three alternating runs of `splice bench peers --quic` on the 8-vCPU VM:

| | before | after |
|---|---|---|
| Chat with affinity at 35 k/s, µs per message | 17.6, 18.7, 17.7 | 18.5, 18.6, 18.0 |
| Bulk, Gbit/s | 4.01, 4.16, 4.16 | 4.14, 3.56, 4.62 |
| Bytes per idle connection | 16,517, 16,573, 16,526 | 15,554, 15,534, 15,542 |

Five more pairs of chat gave 22.2, 18.1, 17.6, 17.5 and 19.8 µs before, and 20.9, 20.3, 17.1, 21.3 and 19.1 after. Over all eight the ratio was 0.94 to 1.22, with a median of 1.01.

**Wrong guess:** that it would save time. It is kept for 6% of the memory.

## Fat LTO

With fat LTO and one codegen unit, the new code took 20.5, 17.1, 17.7 and 17.7 µs in the first four of those rounds. That is 0.92 to 1.01 times the old code, and 0.83 to 1.04 times
the new, which this noise cannot tell from no gain. The build took 9 minutes on a shared machine, against about 2. The release profile is unchanged.

## Not built

**One link for TCP and QUIC clients** was [built later](link-sharing.md). A smaller step needs no protocol change: `Service::assign_worker` ignores the
protocol, so a service on several workers has two links on each. Giving each protocol its own workers would halve those. It gains nothing with one worker, and was not tried.
