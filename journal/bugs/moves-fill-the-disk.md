# Moves kept every file that a server had ever deleted

**Found by** an independent tester, a model.

**Symptom.** A Redis with 2 MB occupied 122 MB after 60 moves.

**Cause.** Each source's directory was archived, and pruning removed only paths that a later archive had.

**Fix.** A source's directory is removed after its exit, once its target has activated with an exact copy. Other archives are limited to 16 of a kind.

**Rejected or failed.** Removal at the release: the source's copy is the current one if the target never activates. A limit in bytes: it would delete the only copy of a large lost directory.

**Cost.** A completed move leaves no fallback copy. A source with files that exits before its target has activated delays its exit report by up to 5 s.

**Test.** `test_moves_leave_no_copy_behind`, `oldest_archives_are_removed`.
