# A restart, crash, forced rollout or restore abandoned synced files

**Found by** an independent tester, a model.

**Symptom.** A Redis with `appendfsync always` came back empty in 21 of 30 restarts, on another host.

**Cause.** The scheduler took the least loaded host, and did not know where the files were.

**Fix.** Control tracks the current copy, and starts the server there, also on a cordoned or rebooted host. See [the decision](../current-copy-of-files.md).

**Rejected or failed.** A mere preference for the last host: a cordon, a reboot or a slow recovery would still lose the files.

**Cost.** A server with files waits 45 s for a dead host.

**Test.** `tests/test_working_directories.py`, `tests/test_file_history.py`.
