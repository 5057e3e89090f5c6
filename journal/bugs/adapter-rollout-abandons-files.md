# An adapter's rollout continued its clients on an empty directory

**Found by** an independent tester, a model.

**Symptom.** An ASGI application had 11 rows in SQLite. After `rollout start`, the same WebSocket saw 1.

**Cause.** A declared transfer carries no files, and the scheduler placed it on another host.

**Fix.** It runs on the holder's host, where both programs share the directory. A move of an adapter with files no longer deploys a pending revision on the side.

**Rejected or failed.** Doing so only once control knows of a file: the first one may be written between the admission and the release.

**Cost.** The host needs room for a second instance. An adapter with files on a cordoned host must move before its rollout.

**Test.** `test_new_program_finds_the_files_of_the_old_one`.
