# The gateway's event loop

## Problem

A message costs about 12 µs in the kernel and little else ([costs](gateway-cost.md)), so the loop
must make few system calls per message without delaying any. A TLS handshake costs twenty times as
much, and a storm needs one for each moving service.

## Decisions

**One write per socket and turn.** A turn reads the links into one buffer, chains each client's
payloads by offset, serves every client once, and writes each link once. An idle worker adds no
delay, and a busy one batches by itself: 40,000 hot messages/s take 76% of a core, and 135,000 still
fit. Explicit delays added nothing to that. The price is that CPU share says little about headroom.

**One listener per address, on one worker.** `SO_REUSEPORT` on every worker would take 8,000
descriptors for 1,000 ports and eight workers, and most clients would change workers anyway. The
accepting worker deals TLS handshakes round-robin, and an established client goes to its service's worker.

**A large service uses several workers**, one more for each 256 connections. A single owner would
limit a service to one core. Eight workers give 6.4 times one.

**Handshakes run last in a turn, in a time slice** as long as the turn's traffic took, from 0.2 to
2 ms. `experiments/gateway-options/readdress-storm.sh` readdresses 500 services under 10,000
messages/s on one worker:

| | p99 latency, ms |
|---|---|
| With the slice | 1.14, 1.02, 1.15 |
| Without | 1.03, 1.15, 0.99 |

The guess that a storm's dials would delay traffic was wrong here. The likely reason is that the
scheduler paces its admissions (two rounds finished in each run), so dials arrive a few at a time.
The slice stays for bursts that no scheduler paces, such as every link redialling after a partition
or a flood of clients. Its gain there was not measured. A separate handshake thread was not needed.

**No thread waits for the log.** At first only the lines for closed connections went through a queue.
While looking for the cause of 40 ms stalls (which was the [scheduler](batching-under-load.md)), we saw
that a worker wrote `link failed` itself, and the control thread all of its lines. A stuck log collector
would have stopped traffic at the next such line. With stderr on a full pipe, the gateway never became
ready. Now every line goes through that queue, and an overflow is counted. `tracing-appender` does the
same, but flushes only by dropping its guard, and prints to stdout when its queue is full at that time.
Control nodes still write directly: their audit lines must not be dropped, and the others replace a blocked one.
