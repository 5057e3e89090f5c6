# A restart or move undid a server's changes to the host's temporary entries

**Found by** an independent tester, a model.

**Symptom.** Redis with `--dir /var/tmp` and a `dump.rdb` of the host confirmed `SAVE`, and had the older value after a restart. A file that a server had renamed from `/var/tmp`
into its working directory was gone after a completed move, and a removed one was back.

**Cause.** The host's entries are links in the private directories. `rename`, `link` and `unlink` acted on the link, and the write log took them for private changes.

**Fix.** The monitor makes such a call on the host's entry with the thread's rights, and logs it, so a move is refused by name. Init recognizes an entry by its inode and creation time,
so one that the host creates again at once gets a new link. See [the options](../private-temporary-directories.md#calls-on-a-link).

**Cost.** Each removal, rename and link resolves its directories once more (not measured). A rename on the host syncs the directory, and across mounts copies the file.
The server's other reported calls wait meanwhile.

**Test.** `test_replaced_file_is_current_after_a_restart`, `test_renamed_and_linked_entries_are_the_files_of_the_host`, and the others in `tests/test_host_temporary_entries.py`.
