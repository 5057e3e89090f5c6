# An instance's memory under pressure

## Problem

The gateway's bounds were measured from outside, but an instance's were only asserted by its own
counters. `tests/test_instance_pressure.py` now reads `RssAnon` and the link sockets' queues while
the service or every client stops reading, before, during and after a move.

Unread input and unicast backlogs stayed within the budget on TCP, WebSocket and QUIC. Two things
did not hold.

## Queued broadcasts

A broadcast was charged once, but each recipient's backlog has a 16-byte entry for it. With small
messages those entries outweigh the payload, and only the limit of 4 MiB for each stream bounded them.
The checkpoint listed every entry again, in 24 bytes before encoding.

400 stalled subscribers, messages of 256 bytes until the first reset, a budget of 16 MiB. These are
single runs of release builds on a busy machine.

| version | heap at rest | source's peak in a move | pause |
|---|---|---|---|
| Entries not charged | 64 MiB | 140 MiB | 300 ms |
| 32 bytes charged for each, and consecutive entries checkpointed as one range | 5.2 MiB | 5.2 MiB | 8 ms |

The cost is that resets begin sooner: the default budget holds 12 million queued deliveries. That
applies to one burst to healthy clients too. 250 broadcasts to 2,000 streams in one handler exhaust
16 MiB before any client can read, and the first version of the test failed that way.

The charge is a constant, not the queue's real capacity, because a target must compute the same sum
as its source. Otherwise it would refuse a nearly full pool.

One shared queue for each set of recipients would need no entries. It was not built: the recipients
may differ from one broadcast to the next.

## Which stream is reset

A full pool reset the largest backlogs. With 50 stalled streams of 100 kB and a reply of 3 MiB to a
client that was reading, that client was reset. The order is now size times the time without progress.
Time alone was rejected without a measurement: it would reset many small backlogs and spare a huge
one that drains a few bytes at a time. A move restarts every stream's time.

## What remains

Unread input and incomplete WebSocket messages are copied inside the pause. At the default budget with
4,000 streams, about 150 MiB of TCP input paused a move for 0.54 to 0.63 s, and 300 MiB of WebSocket
input for 0.95 to 1.0 s, on four shared cores. Beyond `freeze_timeout` the move aborts and loses nothing.
Copying that input ahead, as backlogs are, would remove the limit: 290 MiB of backlogs pause for 6 ms.
