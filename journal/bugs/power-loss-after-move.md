# A power loss just after a move zeroed files that were synced long before

**Found by** an independent tester, a model.

**Symptom.** After a completed move and a power loss of the target, 25 of 2,000 synced records were intact.

**Cause.** The target synced its copy only after the program had resumed, and only logged an error.

**Fix.** It [syncs each round](../image-exact-files.md), and the last one before it reports the image as staged. An error aborts the move. A staged copy is kept, because the source may have released; the agent removes an unused one.

**Cost.** A server that writes files until its pause waits for one sync on the target.

**Test.** `test_failed_sync_on_the_target_aborts_the_move`. Its first version expected the cause in the command's error, but a second attempt on the damaged file system replaced that.
