# A takeover started on the half-copied files of an aborted move

**Found by** an independent tester, a model.

**Symptom.** The server found 104 of 1,500 records. If the target was still stopping, it also deleted the next server's files.

**Cause.** Only the agent's memory said that the files were a target's, and a launch did not wait for a stopping target.

**Fix.** The label says that a directory is staged, control never names it, and a launch waits until a stopping instance has left the directory.

**Rejected or failed.** Another name for the copy. See [the decision](../current-copy-of-files.md).

**Cost.** A launch may wait for a target's exit.

**Test.** `test_next_generation_ignores_the_copy_of_an_unfinished_move`.
