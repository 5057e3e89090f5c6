# Memory went back to older values after an `mremap` during a move

**Finder.** An independent tester, a model.

**Symptom.** A move completed, and counters in a mapping beside a remapped one had older values. On Linux 6.8 a plain `realloc` was enough.

**Cause.** `mremap` ends the userfaultfd registration of the moved mapping, and of a neighbour that it joins, but leaves the pages' write-protection bits.
A write then makes a page writable with its bit still set. After the next registration `PAGEMAP_SCAN` took such a page for protected, and never reported it again.

**Fix.** Each registered range is cleared with `UFFDIO_WRITEPROTECT` before its first scan. Until that has succeeded, the range counts as new in every round and in the pause.

**Rejected.** Clearing right after the registration, as the finder proposed. That is inside a stop, and walks every page of the heap.
The running program can replace the mapping meanwhile, which is why a failed call is remembered instead of ignored.

**Cost.** One more walk of the page tables in the first round, and none in a pause.

**Test.** `state::joined_mapping_keeps_its_later_writes` and `memory::random_program_moves_exactly` in `crates/splice-image/tests/images`.
