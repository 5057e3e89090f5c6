# Mappings of deleted files got wrong or separate copies

**Finder.** An independent tester, a model. The last row was found by the random program of the engine's tests.

| symptom | cause | fix |
|---|---|---|
| A private mapping had the content of an earlier file. | It was sent once for each address and inode number, and both are reused at once. | It is compared in each round unless it is read-only and the write tracking has covered it since the previous one. |
| A private mapping no longer showed `pwrite` to its file. | It got a copy of its own, although a descriptor had brought the file. | A stop that finds a new such mapping looks for descriptors first, and the mapping uses that copy. |
| The same after `MADV_DONTNEED` during the move. | The marker of a discarded page reads as swapped, so the target got a private page. | The pause removes the markers of file mappings, and scans those pages again. |
| Two shared mappings no longer showed each other's writes. | The file had had two names, and each got a copy. | The device and the inode identify it. |
| A move failed with "write page: Input/output error". | A round wrote a private page beyond the end of the target's copy of a file that had just grown. | The target keeps such a page, and writes it once the file is long enough. |

A deleted file that is mapped both shared and privately, with no descriptor left, now refuses by name: the private pages hide parts of the file from every reader.

**Wrong guess.** Looking for descriptors only when a deleted mapping is new. A file can be "deleted" under one name long before it loses its last. The random program found that in 3 of 16 seeds.

**Test.** `memory::random_program_moves_exactly` in `crates/splice-image/tests/images`.
