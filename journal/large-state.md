# Moving large state

## Problem

With plain `snapshot` and `restore`, the pause grows with the whole state: about 3.5 ms per MiB on
loopback. At 1 GiB that breaks the 2 s promise, and the goal is 100 ms with 1% rewritten a second.

## Options

1. **Snapshot.** Everything in the pause.
2. **Chunk differences.** The SDK takes a snapshot ahead and sends it. In the pause it takes another,
   and sends the content-defined chunks that differ. The service does not change.
3. **Keyed parts.** The service names parts and marks them dirty. The SDK copies them in rounds, at
   most 128 KiB or 0.3 ms per turn of the event loop, and the target restores them as they arrive.
4. Not built: `fork` or page-level dirty tracking. Heap pages hold pointers, so they would tie both
   processes to one binary and one address layout, and a move could never upgrade a service.

## Measurements

`experiments/large_state.py` moves the `store` example while one client sends a probe every 0.5 ms, and
then verifies every page. Each cell has the worst round trip of three alternating runs, in ms. The
32-core machine had a load average near 70 from other work, which alone adds 5 to 10 ms.

| state | snapshot | chunk differences | keyed parts |
|---|---|---|---|
| 8 MiB | 44, 33, 28 | 22, 36, 27 | 15, 6, 11 |
| 128 MiB | 605, 533, 439 | 949, 363, 399 | 7, 6, 11 |
| 1 GiB | 5,197, 3,165, 3,055 | 6,861, 3,368, 2,996 | 18, 17, 6 |

**Wrong guess:** that sending the state was the cost, so that differences would do without a new API.
On loopback they gain nothing. The pause still serializes, compares, rebuilds and restores every byte,
mostly into memory that has to be faulted in. The snapshot taken ahead adds a second stall of 750 to
1,180 ms at 1 GiB.

## Decision

Keyed parts. Their price is that a missed `mark_dirty` moves a stale part, and the SDK cannot tell.
Chunk differences stay behind `Options::chunk_differences`, because they should win where the network
is slower than memory. That case was not measured.

A round ends with an answer from the target. Freezing as soon as the dirty queue is empty would put the
checkpoint behind whatever the socket buffers still hold.

The figures above predate the pacing of rounds, which [stall.md](stall.md) describes.

## Pausing when a queue builds

A fixed pace fills the queue of a host that is slower than that pace. At [full size](full-size.md) such
queues made links retransmit, and set the p99 of movers and bystanders alike.

| signal | outcome |
|---|---|
| A full socket buffer | Rejected on paper: it fills only after the network's queue has. |
| The round trip in `TCP_INFO` | Rejected on paper: it includes delayed ACKs, misses a target that is short of CPU, and the simulator cannot run it. |
| A `Sync` record every 25 ms within a round | Built. The copy pauses while the answer is 10 ms later than the fastest one, and does not catch up afterwards. |

Pauses are limited to `copy_ahead_duration` in total, so that other traffic cannot hold a move back for long.
A model of a bottleneck, with 4.4 MB paced over 1 s, gave these queues. The middle column is calculated.

| capacity, MB/s | longest queue at a fixed pace, ms | with pauses, ms |
|---|---|---|
| 4 | 100 | 26 |
| 3 | 470 | 56 |
| 2 | 1,200 | 221 |
| 1 | 3,400 | 2,380: the limit is reached |

The copies ended no later, since the bottleneck stayed busy. **The effect on real machines is not measured.**
Parts that a sidecar service copies by itself are not paced, and so not paused either.

## Backlogs are large state too

Output that waits for stuck readers first travelled in the checkpoint, so those readers stalled every
other client of the service. Backlog buffers are now copied ahead in up to three rounds. They need no
dirty tracking: the source holds a weak reference to each copied buffer, which makes later output go
to a new one. Pauses of the ledger with 1 MB unread per client, on a machine at load average 110:

| stuck readers | in the checkpoint | copied ahead |
|---|---|---|
| 40 | 164, 174, 233 ms | 0.1, 0.1, 0.1 ms |
| 400 | Aborted at the 1 s freeze timeout, three times | 0.5, 0.4, 0.3 ms |

Unacknowledged log frames, unread input and incomplete WebSocket messages still travel in the pause.
