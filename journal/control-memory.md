# A control node's memory in the soak

## Problem

`workloads/soak.toml` passed every gate, but each control node's resident memory rose for all of its
30 minutes, to between 163 and 196 MiB. We suspected a leak of per-instance state.

## Evidence

A preloaded library logged glibc's `mallinfo2` every 5 s. The live heap stopped growing after about
20 minutes, and the rest was free memory that glibc kept. `heaptrack` attributed the live heap to
bounded structures only: cached replies, the Raft log, finished moves and the database's cache.
There was no leak, but four causes:

- Freeing a snapshot's buffer raises glibc's mmap and trim thresholds to its size. Later snapshots
  then stay in the arena of whichever thread encoded them.
- The soak makes 38 keyed writes a second, so 32,768 cached replies took 14 minutes to fill. They are
  part of the snapshot, and the log grows with the snapshot.
- A log entry took several small allocations. On followers the heap grew twice as fast as its live
  part, with gaps that `malloc_trim` could not return.
- The accept loop kept up to 2,048 handles of finished handshake tasks, and so their memory.

## Options

Each row is one soak on its own 8-vCPU virtual machine. Figures are the largest node's peak resident
MiB in that minute, and include 20 MiB of mapped code.

| version | 7 min | 12 min | 18 min | 25 min | 29 min |
|---|---|---|---|---|---|
| Before | 114 | 130 | 159 | 196 | 196 |
| Fixed thresholds, replies that expire, handles dropped | 97 | 102 | 103 | 106 | 107 |
| The same, with `malloc_trim` every minute | 89 | 99 | 94 | stopped | |
| The same, with one arena | 91 | 96 | stopped | | |
| The same, with the log in one buffer (chosen) | 69 | 71 | 71 | 69 | 71 |
| The chosen version, second seed | 67 | 69 | 70 | 68 | 82 |

We expected the many arenas to explain the gaps, but one arena changed little. Trimming and one arena
were tried through the preloaded library, with one call each.

In the second seed, control lost its quorum for 20 s in minute 26, and the calls that queued up added
12 MiB to each node. The gateways, the load generator and the sampler were all late in the same period,
which suggests the virtual machine. The cause is not confirmed.

The live heap's peaks are level from minute 6. Resident peaks still rose by about 3 MiB in the next 24.

## Costs

The throughput benchmark, alternately on an idle 32-core machine, gave 3,070, 3,056 and 3,175 moves/s
before and 2,687, 3,099 and 3,216 after: 1.01x by the medians.

An idempotency key now expires once it is both 5 minutes old and behind 10,000 newer ones, where it
used to last for 32,768 newer ones. The operator's calls stop retrying after 20 s by default.

## The metrics sample

The test that snapshot buffers return to the kernel missed a 25 s limit in 10 of 24 runs at a load average of 200.
We suspected the snapshots, but `strace` showed them unmapped. Instead, one runtime thread after another grew its
arena by 64 blocks of 60 KB. The leader builds the status each second for its gauges, and that copied the
definitions of up to 100 unavailable services. Omitting the list would have changed the count of problems, so the
sample now drops each command and its labels at once. Then 24 of 24 runs passed.

## Gateways

A gateway's live heap rose by 1.3 MiB in a soak, almost linearly. With 1,500 connections, 80 moves
and 500 reconnections a second, it stayed at 7.8 MiB, so nothing accumulates for each move or
connection. With the soak's sessions six times shorter, the same rise ended after 8 minutes, at 54 MiB.
We did not identify the structure; hash tables that grow once under churn would fit.

A later soak of 15 minutes, on commit `6140698`, ran its three gateways with jemalloc's sampling heap profiler.
These are the differences between their profiles near minutes 2 and 13:

| allocated by | growth per gateway, kB | bound |
|---|---|---|
| The workers: hash tables that rehash, most of all each tunnel's table of streams, and queues | 250 to 370 | Each keeps the capacity of its own peak. |
| The log of stalls and resets for the dashboard, which 0.1.0 did not have | 2,000 | 16,384 events |

The first row is 0.7 to 1 MB in 30 minutes, so it accounts for most of the 1.3 MiB, although 0.1.0 itself was not
profiled. Random arrivals take each tunnel to a new peak ever more rarely, which fits the rise that ended sooner with
shorter sessions. Neither is a leak, so neither was changed.
