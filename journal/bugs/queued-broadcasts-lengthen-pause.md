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

**Open.** The pause still grows with the backlogs' segments, of which each recipient has two for each chain of 16 KiB and for each
skipped message. Segments are not copied ahead, which would need a new record.

**Cost.** A restore makes one more hash table entry for each buffer.

**Tests.** `checkpoint_visits_a_chain_once_for_all_its_recipients` and
`random_backlogs_stay_exact_through_copy_rounds_and_checkpoints`. `tests/known_bugs/scripts/queued_broadcasts_lengthen_pause.py` shows the
remainder.
