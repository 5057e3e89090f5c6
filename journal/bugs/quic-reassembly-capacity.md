# A QUIC stream keeps the capacity of its reassembly index outside the gateway's memory budget

Found by a fixer, a model, while testing an attempt at [counting fragments](quic-fragments-escape-budget.md). The manual said that this capacity is not counted, but not how large it gets.
A client sends 1,000 crafted one-byte fragments with gaps on a stream, fills the gaps, and continues with its next stream. With 255 streams and `buffer_mib = 8`,
one client grew the heap of release 0.3.0 by 18 MiB, and three grew a debug build of 0.4.0 by 21 MiB. No upload is needed.

**Cause.** quinn's `Assembler` keeps its `BinaryHeap` when a read empties it, and `reinit` passes it on to a later stream. The gateway estimates only unread fragments.

**Open.** Counting gaps did not help: two clients with 100 streams each still took 9 MiB. Only a compaction replaces the heap, and the gateway cannot request one for an ordered stream.
Charging each stream's peak was not built, because the peaks of a healthy client on a lossy path add up, and only a close would free them.
A fix needs a quinn that shrinks the heap after a read.

**Later fix.** [A patch of quinn](../quinn-patches.md), tested in `tests/test_quic_memory.py`.
