# A move omitted parts of shared memory, or failed for it

**Finder.** An independent tester, a model.

| symptom | cause | fix |
|---|---|---|
| A server that shrank shared memory with `mremap`, moved, and grew it again, crashed. | Only mapped pages were copied. | A stop finds the object's length and its unmapped pages through a temporary second mapping, `mremap` with an old length of 0. |
| A server with `memfd_secret` crashed after its move. | Every unreadable page was taken for one beyond the file's end. | Secret memory refuses by name. Any other unreadable page within the length fails the move. |
| Every move failed with "injected mlock2". | The target locked a mapping of a memfd that was still empty. | Content now precedes the layout. The lock is set with `MLOCK_ONFAULT` first, so that only populating may fail. |
| Every move of a server with a System V segment and a file failed with "File exists". | The search for a free page beside the C library omitted segments. | It sees all mappings. |
| No .NET server moved. | Its memfd of a few MB has a length of 2 TB, and the length was limited. | The allocated blocks are limited, and `SEEK_DATA` skips the holes. |

**Cost.** Two batches in each stop for each shared object without a descriptor, and a third while it has holes.

**Tests.** `memory_cases.py` and `memory.rs` in `crates/splice-image/tests/images`.
