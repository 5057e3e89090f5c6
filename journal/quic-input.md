# QUIC input: delivery before the end, and limits on its cost

## Problem

In 0.1.0 the gateway lost input that it had acknowledged, and one client could stall a worker.

- Only a close with code 0 waited for unread input. Another code or an idle timeout discarded it.
- quinn clears a stream's reassembly buffer on `RESET_STREAM`. A WebTransport client resets its
  streams when it closes its session, so a clean close lost whatever waited for tunnel credit.
- Flow control counts payload, but an unread frame retains its whole packet. quinn compacts a stream
  only after 32 KiB of waste, and a client has 512 streams: 22 MiB per connection, outside the budget.
- A packet can hold 1,200 frames. One Python client raised a neighbour's p99 by 22 to 90 times.
- One address could hold every handshake, because a Retry only proves the address.

## Resets

| option | result |
|---|---|
| Read all input out of quinn at once | Not built. Reading returns stream credit, so a paused stream would take its connection's window. It also misses data that shares a packet with the reset. |
| Fork quinn | Not built, because of its maintenance. |
| Rewrite the reset in the packet key's `decrypt` | Chosen. An empty `STREAM` frame with FIN at the same final size is never longer, and has the same effect on flow control. The gateway keeps the code, and reports it at the FIN or at the first gap. |

The cost is a second pass over each packet's frame headers. If quinn learns a new frame type,
`frame_scan.rs` must learn it too, or the rest of such a packet is not scanned.

The first regression test sent 20,000 bytes and passed on 0.1.0 with code 0, because the instance's
window took them all. It needs 200,000 bytes to leave input at the gateway.

## Memory

The gateway keeps an empty handle to each packet's buffer, and its reference count tells whether
quinn retains the packet. An estimate from frame counts alone would miss quinn's compaction, and
would overcharge honest clients of a paused service. Counting in the allocator would be exact, but
would make a guarantee depend on a hook that exists for speed. Ten connections of padded one-byte
fragments now add 0.3 MiB each.

Closing every connection at the limit would reset a game client during a long freeze. Dropping its
packets would deadlock a stream whose gap can then never fill. So packets are dropped while input
waits for the service, and the connection is closed only if none does.

Two parts are not exact. The count of unread fragments falls by two per byte read, so a client that
also uploads in order can hide index entries; quinn limits those to 2,048 per stream. The index's
spare capacity is not counted. [A patch of quinn](quinn-patches.md) later made both exact.

## CPU time

Each connection may send 100,000 small frames a second, and packets beyond that are dropped before
decryption. A limit on packets would also limit uploads, and would still admit 1,200 frames in each.
No other rate was tried.

The table has the p99 round trip, in milliseconds, of a client of the same service during 1.5 s of
flood. The versions alternated, except for the last run. The machine had 32 cores and a load average
of 45. 0.1.0 was a release build and the new code a debug build, so only the ratios mean much.

| version | no flood | `PING` flood | one-byte datagram flood |
|---|---|---|---|
| 0.1.0 | 6.0, 7.7, 11.0 | 132, 166, 341 | 535, 539, 642 |
| with the limit | 8.7, 6.8, 4.4, 6.7 | 12.9, 12.1, 3.0, 13.6 | 23.4, 11.5, 7.2, 6.7 |

The new ratios are 0.7 to 2.7, and two of the eight are above the goal of 2. A sender that fills the
kernel's socket buffer still causes loss for its neighbours; only a filter in the kernel prevents that.

An address may hold as many unfinished handshakes as remain free. A fixed small share would slow a
carrier NAT on an idle gateway.

## WebTransport requests

`web-transport-proto` refuses a request if any header has a non-ASCII byte, and its QPACK decoder is
private. The gateway now decodes with the `qpack` crate, which returns bytes, and answers each
refusal with a status. A stream that overtook the first request used to join that session whichever
session it named. It now waits for the request.

## A reset after a FIN

The gateway first kept only a stream's first end, so that a browser's reset at the close of a session would not turn a
complete upload into a failure. But a client may also reset a finished stream instead of retransmitting a lost packet.
Such a stream waited for its gap until the connection closed. Both ends are now kept: the first decides if all bytes
arrive, and the reset decides at a gap.
