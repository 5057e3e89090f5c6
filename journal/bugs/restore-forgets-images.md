# After a disaster restore, a rollout deployed nothing, and an evacuation deployed a replaced program

**Found by** an independent tester, a model.

**Symptom.** A rollout of an unmodified server exited with 0 while it kept its old environment. An unforced evacuation restarted an adapter's program, and lost its memory.

**Cause.** An instance reported `MovesAsImage`, `RunsAdapter` and `RefusesMoves` once in its life. The adoption builds a new record without them.

**Fix.** Each view says which of the three control has recorded, and the instance reports what is missing.

**Rejected or failed.** Fields in the instance's inventory: an instance that misses the adoption is never asked. Repeating the reports with each new roster: every query of links would then cost a log entry for each image.

**Cost.** A holder of 0.5.0 does not repeat them until its next move. A move that starts between the adoption's end and the holder's next view still lacks them.

**Test.** `test_restored_cluster_learns_that_a_holder_is_an_unmodified_server`.
