# An instance's cold turns, and the cost of a QUIC broadcast

## Problem

An instance should take 0.7 times the CPU time of 0.2.0 for a message, in Rust and through the sidecar. A QUIC broadcast costs three to four times a bare send.
**The sidecar is at 0.55x behind a full gateway, and at 0.72x otherwise. A Rust instance is at 0.93x, all of it from [shared links](link-sharing.md), and a broadcast gained 4%.**

The variants are in `experiments/stall-trace-and-variants.patch`. Differences of a few percent vanish between runs, so every comparison is within one run:
`experiments/instance_cost.py` gives equal services of one cluster different builds, and a gateway changes its variant every 20 ms.

## A Rust instance

Chats of 500 connections and games of 200 at production traffic, before shared links. The profile is from a busy 32-vCPU AMD EPYC VM without hardware counters.
Its build had the patch's trace compiled in.

| part | share |
|---|---|
| Kernel: sockets and system calls. Sends, with the loopback peer's input, are 25 points. | 29% |
| Kernel: context switches and wake-ups | 18% |
| The SDK and the protocol | 19% |
| The standard library, collections and libc, for the SDK and the service | 13% |
| The test service | 10% |
| TLS | 7% |
| The allocator, for all of these | 3% |

No function of the SDK exceeds 1.2%, and trivial ones such as `has_work` are among the largest. A turn handles about five messages, 5 ms after the last one, so its code and data are cold.

**Roofline.** The kernel and the service are 57%. 0.7x would leave 13 of the other 43 points for the SDK, its libraries and TLS. No layout does that: the functions that look up
a stream's state are 6% together. Only fewer turns or link writes help, and [longer turns](latency-budget.md) lengthen the stall.

Changes in CPU time, in three runs each:

| change | chats, % | games, % | kept |
|---|---|---|---|
| A broadcast allocates nothing | +1, +1, -2 | 0, -2, 0 | yes: it removes two allocations for each link, but no gain is shown |
| That, expanded link keys, and no check of the mailbox, control or the acceptor without their event | -1, -2, -4 | -3, -5, -5 | no: a missed wake-up would hang a task, and each part alone gained chats about 2% at most |
| A timer slack of 1 ms, on an interval that is 0.5 ms shorter | -4, -1, -4 | -3, +1, -4 | no: it took 2 to 4% fewer turns, which a longer interval does too |
| Huge pages for the shared code, by aligning the binary's segments to 2 MiB | -1, -2, -2 | 0, -4, -4 | no: it depends on how the file entered the page cache, and a user's service is another binary |
| Huge pages for a private copy of the code, one run | +18 | +13 | no |

**Wrong guess:** that the flat profile was TLB misses on code. Sharing the code's cache lines between processes matters more.
The first three rows rotated the variants among the services. Without that, the unchanged build's services seemed 2% more expensive than any variant's.
A write or read of a link still allocates once for its key, and the log allocates a chunk after each acknowledgement.

With shared links, the finished build took 0.92, 0.92 and 0.94 times the CPU time of 0.2.0 for chats, and 0.87, 0.90 and 0.82 for games. Both were behind the
new gateways, in one cluster on a busy machine.

## The sidecar

[Wake-ups are nearly all of its cost](sidecar-cpu-time.md), and it did not batch, because a reply would have waited for a second interval. It now waits with `ppoll` on the socket to its service,
so only clients' input waits. It does so only when a full gateway asks. Its own wait for a CPU does not count, since its service may be the competitor, and
a few clients that wait for their replies would then get one message each per interval.

Four sidecars ran side by side, each with a Python echo service, 500 clients and 1,000 Poisson messages a second, at a load average of 60 to 80. The figures are µs for the sidecar and its service.

| variant | three periods of 5 s | over 0.2.0 |
|---|---|---|
| 0.2.0 | 82 + 89, 74 + 88, 78 + 92 | |
| No batching | 62 + 61, 63 + 58, 60 + 56 | 0.72, 0.75, 0.68 |
| On request, behind a gateway that was not full | 69 + 55, 60 + 55, 66 + 56 | 0.73, 0.71, 0.72 |
| A fixed interval of 3 ms, as a full gateway requests | 48 + 46, 43 + 41, 46 + 48 | 0.55, 0.52, 0.55 |

The table is the prototype's. With the whole cluster on three shared cores, the finished build had 0.70, 0.65 and 0.66, and the one without batching 0.74, 0.74 and 0.73.
The gateway's requests were not recorded there. A service whose own timers send most messages gains less, since each of its writes still wakes the sidecar.

## QUIC broadcasts

`splice bench peers --quic --cases room_broadcast --connections 6000 --rate 30000`, on loopback and a busy machine, took 23 µs for each recipient:

| part | share |
|---|---|
| `sendmsg`, half of it the loopback receiver's input | 31% |
| The client's acknowledgement: receiving it; decrypting and applying it | 5%; 20% |
| `poll_transmit`, which runs twice for the send and once after the acknowledgement | 18% |
| Reading the link, and writing to quinn's stream | 8% |

**Roofline.** A bare send is only the first row. A reliable message also needs its acknowledgement, so the kernel alone takes 36%, and
[quinn alone](quic-libraries.md) about 4 µs in its calmest runs.

Six runs at 35,000 messages a second on an otherwise idle machine, two at a time. The host was contended in the first two. The unchanged path took 19.4 to 22.5 µs.

| change | CPU time, % | kept |
|---|---|---|
| `sendto`, with the ECN mark as the socket's default instead of a control message | -2.3, -1.7, -1.6, -2.5, -3.0, +1.3 | as part of the next |
| `sendmmsg` with that default | -4.1, -4.3, -4.2, -4.2, -7.1, -3.2 | yes |
| No second `poll_transmit` after a short packet | -1.4, -0.8, -2.4, -3.2, -3.2, -2.0 | no: that call tells quinn's congestion control that the sender is idle |
| No relay and no `poll_transmit` after a lone acknowledgement | -1.9, -3.9, -2.7, -4.2, -4.1, -1.6 | no: an acknowledgement can open the window or reveal a loss, and quinn does not say when |

**Wrong guess,** [earlier](quic-cost.md): that `sendmmsg` gains nothing. A test of sends alone could not resolve 0.9 µs. The figures are the prototype's. The product also
batches on wildcard listeners, with one control message, and sends singly to clients without ECN. Packets of different listeners do not share a call, so mixed traffic gains less.
nix's `sendmmsg` was rejected, because counting its results reads uninitialized addresses.
