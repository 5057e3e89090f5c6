# A forced move failed after `chroot`

**Found by** an independent tester, a model.

**Symptom.** `move --force` and `host evacuate --force` failed with `open the directory /tmp: No such file or directory`.

**Cause.** The source opened the private temporary directories through the process's current root directory, before the survey could refuse the `chroot`. Only a refusal permits a forced restart.

**Fix.** It opens them through the root directory of the server's start.

**Test.** `test_forced_move_restarts_a_server_in_another_root_directory`.
