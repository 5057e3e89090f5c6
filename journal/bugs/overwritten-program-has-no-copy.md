# After a failed program had overwritten a script, a crashed service stayed down

Found by an independent tester, a model. A holder that got SIGTERM lost its state.

**Cause.** Agents kept a program only if its service declared a directory.

**Fix.** They keep the files that they already list and hash, and mount those that differ. [The decision](../failed-programs.md#a-copy-without-a-declaration) has the options.
The tests of withheld starts now also replace a file that is not copied, and assert what they did before.

**Cost.** One copy of each program on each host that runs it. An unmodified server still has no copy, because its sidecar owns its mounts.

**Test.** `test_undeclared_program_restarts_and_moves_with_its_kept_files`, in `tests/test_failed_programs.py`.
