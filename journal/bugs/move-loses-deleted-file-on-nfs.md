# A move lost a deleted open file on NFS

**Found by** an independent tester, a model.

**Symptom.** After a completed move, every access to a `TemporaryFile` in a shared path failed with `ESTALE`.

**Cause.** The NFS client renames such a file to `.nfs` and 24 digits. The target opened that name, which the source's last `close` then removed.

**Fix.** That name, and FUSE's `.fuse_hidden`, count as deleted, so the content moves. The target holds it in memory, like any deleted file.

**Test.** `test_open_file_that_a_network_file_system_has_renamed_moves_as_content` imitates the rename. The fix was not run on a real NFS mount.
