# Queued broadcasts lengthen a move's pause

**Found by** an independent tester of fixes, a model.

**Symptom.** With 1,000 clients behind on 8,000 broadcasts of 10 bytes that each skip one client, the pause was 270 ms,
against 4 ms in release 0.3.0. With 2,000 clients and 20,000 or more, 3 of 4 moves aborted. SIGTERM still moved the
service.

**Cause.** Since broadcasts are chained, memory no longer bounds the pairs of a stream and a buffer. The selection of
copies, the checkpoint and its restore each visited every pair.

**Fix.** All three now visit each buffer once, and then jump over the parts of a chain that have consecutive indexes. The
checkpoint's format is unchanged. The chains stay, because without them larger messages reset readers.

| clients, broadcasts | pause before | after | without skipped clients |
|---|---|---|---|
| 500, 8,000 | 258 ms | 39 to 53 ms | 3 to 7 ms |
| 2,000, 20,000 | aborted | 203 ms | 12 ms |

These are single runs, or three for the range, of a debug build on a loaded machine.

**Second fix.** The pause still grew with the backlogs' segments, of which each recipient has two for each chain of 16 KiB and for each
skipped message. A `Segments` record now copies them ahead, in slices, and the target builds those backlogs before the pause. A copied segment is
sealed, so the checkpoint needs only its backlog's remaining size and the later segments. Stream offsets would have identified the copied part too, but
finding an offset in a chain visits each of its buffers.

The first version let the target guess the chains from the first backlog that it got, as a checkpoint's restore does. If that client was one of a minority, every other
backlog took a segment for each message, and the memory test's move aborted with 17.7 MB for a pool of 6.3. Listing each chain only from its first visited buffer still exceeded a full pool by 0.8%.
The record now lists all of the source's links.

**Third fix.** A restore without such records, as from a replica's checkpoint or with few segments, still guessed. With 400 clients, of which the first ten missed
every second message, it took 25.6 MB for the source's 2.0, and a move aborts once that exceeds the pool. The released checkpoint has no field for links, and the
source may be of release 0.4.0. So the target now counts the backlogs for each pair of adjacent buffers, and links the most frequent pairs first. It also shares a
small buffer that many backlogs have, which it had copied for each. The count is one more pass over the runs.

| 500 clients, 8,000 broadcasts | pause before | after | without skipped clients, after |
|---|---|---|---|
| No replica | 42 ms | 6 to 9 ms | 3 to 4 ms |
| A replica | 43 ms | 7 to 8 ms | 7 to 9 ms |

These are one run before and two or three after, of a debug build at a load average above 100. They precede the list of links. The memory test's pause fell from
46 to 95 ms in five runs, to 1 to 15 ms in fourteen.

**What remains.** Two steps outside the pause still visit every segment without yielding: the source's first selection of buffers, and a replicated target's
first checkpoint. So an active client's longest delay in those runs fell only from 75 to 49 ms, and with a replica from 129 to 69 ms, against about 20 ms without backlogs.

**Cost.** A restore makes one more hash table entry for each buffer, and a backlog takes 16 more bytes.

**Tests.** `checkpoint_visits_a_chain_once_for_all_its_recipients`, `checkpoint_omits_the_segments_that_were_copied_ahead`,
`restored_backlogs_take_no_more_memory_than_their_originals`, `random_backlogs_stay_exact_through_copy_rounds_and_checkpoints` and `tests/test_queued_broadcasts.py`.
