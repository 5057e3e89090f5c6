# Credit that is backed by memory, and can be taken back

## Problem

All credit must be backed by the budget: 256 MiB, or 16 MiB, for 50,000 streams. That is 5 KiB or
335 B a stream, while one bulk stream needs megabytes. Credit is normally irrevocable, so a stream
that once had a burst keeps its window while idle, and early streams keep a larger share than late
ones.

## Options (calculated, for a 96 MiB pool and 50,000 idle streams)

| rule for a new stream's window | window of the last stream |
|---|---|
| Fixed: pool / configured maximum of streams | 1.5 KiB, also when only ten streams exist |
| Available bytes / stream count, at most 4 KiB | 230 B |
| Pool / (2 x stream count), at most 4 KiB | pool exhausted at 32,000 streams |
| Pool / (4 x stream count), at most 4 KiB | 480 B |
| Two thirds of the pool / stream count, older windows reclaimed | 1.3 KiB, and 16 KiB when few exist |

Each rule without reclaiming is a harmonic series, which either diverges or starves late streams.
`Reclaim` and `Return` cost two frame types and one sweep, and the same sweep takes back windows
that grew for a burst. Because the log is exactly-once, credit is sent as increments.

## Separate pools

With one counter, stuck readers that hold grown windows would stop new connections and other
tunnels' logs. Base windows, extra windows, logs, backlogs and driver buffers therefore each have a
fixed fraction. Within the log and extra pools, a user may hold at most a multiple of what remains
available (the dynamic threshold of shared-memory switches), so any number of frozen services leaves
a share for one that flows.

## Credit timing

A credit frame that needs its own link write costs as much as a message. Credit for a stream on its
base window waits up to 100 ms for other traffic. If that is too slow the sender reports `Blocked`,
pays one round trip, and gets a grown window, whose credit is sent at once.

## Failure: a burst of opens

15,261 connections opened within one sweep interval exhausted a 128 MiB base pool. Rebalancing
skipped windows that were already listed for the next sweep, so the first 5,400 streams kept almost
16 KiB each for a second. Rebalancing now covers every stream, and a new window is limited to the
available bytes over half the stream count instead of over a constant.
