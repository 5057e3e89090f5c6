# Services read, took and deleted each other's temporary files

**Found by** three independent testers, all models.

| symptom | cause |
|---|---|
| Two servers on one host read each other's `/tmp/NAME.PID`. | Both have pid 2. |
| A move took another service's file, or removed a directory that both used. | Any file at a path that the server had once found absent counted as its own. |
| A private directory was merged into another user's. | The target compared no owner or mode. |
| After a restart, a log in `/tmp` refused every move. | The previous instance's file counted as the host's. |
| A past burst of 50,000 files refused every move. | The limit of the write log counted removed files. |

**Fix.** [Private temporary directories](../private-temporary-directories.md), with their costs. Where a server still writes into a directory of the host, a rename now records the removal of every entry,
directories are merged only with equal protection, and the log is pruned before its limit. There, a move still removes an empty directory that its server has created: leaving it would leak one for each `mkdtemp`.

**Tests.** `tests/test_private_temporary.py`, and two in `tests/test_image_rights.py`. The tests that look for a server's files in its host's `/tmp` now declare a path there, or look in the private directory.
