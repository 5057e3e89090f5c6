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

`scripts/measure_replicated_moves.py` gave these stall p99s in ms, in alternating release builds at a load average of about 100. The second build also has the changes below.
With the declaration switched off it gave 313 ms at 512 MB in one run, so this gain is the declaration's alone.

| state | before | after |
|---|---|---|
| 1 MB | 25, 21, 31 | 18, 23, 23 |
| 64 MB | 40, 49, and 63 in an invalid run | 21, 60, 23 |
| 512 MB | 202, 211, 264 | 27, 47, 37 |

**Since release 0.6.0** the declaration [has no effect](bugs/failover-restores-stale-part.md), so the figures from before it apply again.
Commit `034f17f4` has its code.

## The CPU time

In a profile of a quarter of the storm, replicas used 43% as much CPU time as holders. The kernel had 40% of a holder's time and 32% of a replica's, mostly in wake-ups.
A checkpoint costs three wake-ups where an unreplicated turn costs one. So the target of 1.5 times needs fewer checkpoints, which [add latency](replica-data-path.md#the-holders-cpu-time).

| option | result |
|---|---|
| The replica never decodes, and the holder sends all streams again from time to time | Not built. It moves the cost to the holder, and changes the protocol. |
| The replica appends the bytes, decodes 64 KiB or 100 ms at once, and updates parts and tunnels in place | Chosen. |
| The holder reuses its buffers | Chosen, but its gain of about 3% is within the noise. |

Each change affects one role. These are the cores of 20 services with 15,000 connections and no moves, in alternating runs at a load average of 70 to 115.

| build | holders | replicas | µs per message |
|---|---|---|---|
| Before | 1.05, 1.09, 1.06 | 0.48, 0.50, 0.49 | 23.9, 25.2, 24.3 |
| After | 1.34, 1.05, 1.03 | 0.50, 0.36, 0.35 | 27.3, 21.9, 21.4 |
| After, unreplicated | 0.68, 0.66, 0.66 | | 10.8, 10.4, 10.2 |

## The storm

All three changes together, in alternating runs on an otherwise idle 32-core EPYC. The first pair's vCPUs waited 14 and 3 s for their host.

| p99, ms | before | after |
|---|---|---|
| Stall, replicated | 819, 639, 524 | 647, 293, 336 |
| Bystanders, replicated | 247, 164, 176 | 215, 149, 95 |
| Stall, unreplicated | 57, 36, 33 | 40, 38, 31 |

The target of 25 ms is far away. Services that do not move wait 100 ms and more too, and a storm of 15,000 connections gave 20 ms before these changes. So we
attribute the rest to the wait for a CPU, but did not trace it. The report's CPU time per message ranged from 4 to 22 µs in the replicated storms, so we did not use it.

## Not tried

- Sending the checkpoint to the target and its replica together. It needs a new release rule, and a model of it.
- One phase for the batch timers of gateways and instances.
- Separate cores for the load generator.
