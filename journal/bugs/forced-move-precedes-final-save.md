# A forced move on one host started a second server on the same files

**Found by** an independent tester, a model.

**Symptom.** The next Redis had 0 of 100 keys. Two PostgreSQL servers ran on one data directory.

**Cause.** The target of a forced takeover starts while the holder serves, and got the holder's directory.

**Fix.** It gets an empty directory. If the old server leaves files, the target is stopped, and its program starts again on them. With `--working-directory`, the start beside the holder fails.

**Rejected or failed.** Stopping the old server first: a program that does not start would then cost the clients.

**Cost.** A second start.

**Test.** `test_forced_move_on_one_host_loads_a_first_final_save`.
