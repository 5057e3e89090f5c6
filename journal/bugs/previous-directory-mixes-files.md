# The kept files of a service mixed two databases

An independent tester, a model, found it. A service left a host once with its SQLite database open, and later with it closed.
`SERVICE.previous.SERVICE_ID` then had the new database beside the old write-ahead log, and SQLite showed the old rows.

**Cause.** The agent merged earlier directories into that one, path by path. Files are not independent: the absence of one is state too.

| option | why not |
|---|---|
| Keep only the last directory | It loses files that each instance adds, such as the records of finished matches. |
| Keep every directory whole | A service moves every ten minutes, so a large state file would fill the disk. |
| Merge only subdirectories that the newer one lacks | Two directories can depend on each other as two files do. |

**Fix.** No two directories are merged. An earlier one keeps its own name, and loses the paths that a later holder's has.
The same files remain as before, and the last directory is exactly what its instance left.

The same pass could not delete below a read-only directory, such as Go's module cache, and one such failure ended the pass for all services.
It now gives the owner access first, and follows no link while it does.

**Tests.** Those in `crates/splice-agent/src/archived_directories.rs`.
