# A server could not replace its leftover in the host's temporary directories

**Found by** an independent tester, a model.

**Symptom.** A server that had dropped root got `EPERM` when it removed its own old lock file or socket. `shm_open` of its old segment gave `ELOOP`.

**Cause.** Root owns each link, and the private directory is sticky. `shm_open` follows no link.

**Fix.** [The call acts on the host's entry](temporary-link-hides-changes.md), whose owner decides. A removal refuses no move while a private entry has that name. Regular files of `/dev/shm` get no link.

**Not fixed.** A recursive removal of a leftover directory fails, because `lstat` shows a link. [The rejected options](../private-temporary-directories.md#calls-on-a-link).

**Cost.** A server no longer finds the host's regular files directly in `/dev/shm`, unless it shares the host's directories.

**Test.** `test_server_that_has_replaced_its_leftovers_moves`, `test_call_has_only_the_rights_of_its_thread`.
