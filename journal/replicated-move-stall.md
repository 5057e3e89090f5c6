# The stall and the CPU time of replicated moves

## Problem

A replicated service stalled far longer in a move than an unreplicated one, for two reasons.

- The target [compares every part](move-protection.md#the-copy-after-a-move) with the relayed one before its first output. That takes 0.4 ms per MB.
- Holder and replica used 2.4 times the CPU time of an unreplicated service for each message, which saturates a machine that runs a whole storm.

## Comparing before the pause

**Floor.** Reading memory at 10 GB/s takes 51 ms for 512 MB, twice the target of 25 ms. So no faster digest can meet it, and the pause must not read unchanged parts.
But `restore` runs in the pause, and may change any part. Without a statement about `restore`, no earlier comparison proves anything.

| option | result |
|---|---|
| Restore an early snapshot as a rehearsal | Not built. `restore` may consume the received parts, so it cannot run twice. |
| The replica repeats the target's `restore`, and applies the changes to the result | Not built. Keys and encodings may differ between processes. |
| Compare in forked children, on several cores | Not built. A fork is unsafe with the service's threads. |
| Declare a format number | [Rejected earlier](move-protection.md): every new build could forget to raise it. |
| Declare only that `restore` changes no part, and check the rest | Chosen: `has_stable_parts`. |

The chosen declaration is checked in four ways. The target serializes each part after `restore_part`, which finds a new format. The activation lists the keys, which finds
added and removed parts. Later checkpoints compare every part again, and repair the replica. The test kit fails a `restore` that changes a part.
What remains is a wrong declaration together with a failover before the repair, so it is off by default. The sidecar's libraries cannot serialize a part before their activation, and lack it.

`handle_activate` and the first handlers run before the replicator exists, so their `mark_dirty` calls need a list of their own. The simulator finds the removal
of that list, and of the check of the format, within 250 seeds each.

## The CPU time

In a profile of a quarter of the storm, replicas used 43% as much CPU time as holders. The kernel had 40% of a holder's time and 32% of a replica's, mostly in wake-ups.
A checkpoint costs three wake-ups where an unreplicated turn costs one. So the target of 1.5 times needs fewer checkpoints, which [add latency](replica-data-path.md#the-holders-cpu-time).

| option | result |
|---|---|
| The replica never decodes, and the holder sends all streams again from time to time | Not built. It moves the cost to the holder, and changes the protocol. |
| The replica appends the bytes, decodes 64 KiB or 100 ms at once, and updates parts and tunnels in place | Chosen. |
| The holder reuses its buffers | Chosen. |

## Not tried

- Sending the checkpoint to the target and its replica together. It needs a new release rule, and a model of it.
- One phase for the batch timers of gateways and instances.
- Separate cores for the load generator.
