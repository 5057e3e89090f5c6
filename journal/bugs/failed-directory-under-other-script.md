# A failed program directory still started for a service with another entry script

Found by an independent tester, a model. That service crashed repeatedly after one restart.

**Cause.** The digest mixed the directory with the files that the command names, so one directory had a digest for each command.

**Fix.** The upper half of the digest depends only on the directory. An agent that finds a failed half reports that failed digest. Control also names
the running digest, so one that release 0.5.0 has computed holds until a file changes.

**Cost.** An agent of release 0.5.0 takes a new digest for a replaced program. Without a declared directory, a shared module still fails for each command separately.

**Test.** `test_failed_directory_does_not_start_under_another_entry_script`, in `tests/test_failed_programs.py`.
