# A QUIC client's fragments behind gaps escape the gateway's memory budget

Suspected by a reader of the journal, a model, and reproduced by a fixer, a model. Each of 30 clients sent 12,000 crafted one-byte fragments with gaps, and uploaded
6,000 bytes in order. The heap grew by 38 MiB with `buffer_mib = 8`, and the budget showed 1.3 MiB. Without the upload, 27 were closed and it grew by 0.5 MiB.

**Cause.** quinn does not report the size of its reassembly index, so the gateway estimates it. Each byte that is read, on any stream, takes two fragments off that estimate.
Only the connection's receive window limits the rest, here to about 1.3 MiB.

**Attempt, undone.** `experiments/quic-gap-count.patch` tracks each stream's received ranges, and charges the larger of the old estimate and the number of gaps.
Duplicates and merged chunks cannot inflate that number. The table has the heap's growth with `buffer_mib = 8`, from one to four runs of a debug build. A run ended above 8 MiB, or after 30 clients.

| each client sends | before | with the patch |
|---|---|---|
| 12,000 fragments with gaps, and an upload (the test) | 9 to 10 MiB after 8 clients | 0 to 2 MiB after 30; the client that was inspected got `budget_exhausted` |
| 50 adjacent fragments behind one gap on each of 240 streams, and an upload | 9 MiB after 10 clients | 9 MiB after 11 |

It was undone for two reasons.

- It passes the test but leaves the bug. quinn keeps adjacent fragments apart until it compacts their stream, so they cost as much with one gap.
- It could not be shown to spare every healthy client. An unmodified quinn client wrote one byte to each of 150 streams every 2 ms, and lost every second such packet.
  It reached 1,350 gaps, and an exhausted pool closes a connection at 2,048, less its retained packets, which that in-memory test omits.
  No healthy client reached the limit in the test's six cases, but nothing bounds the count below it. Rebinding and pauses were not tried.

**Open.** Counting each fragment until its stream is read past it, or taking off one for each chunk read, charges for entries that quinn has merged, and so would close healthy clients. Neither was built.
A fix needs the index's size from quinn, as does [bug-quic-reassembly-capacity](quic-reassembly-capacity.md).

**Later fix.** [A patch of quinn](../quinn-patches.md), tested in `tests/test_quic_memory.py`.
