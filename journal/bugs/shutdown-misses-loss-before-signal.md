# `agent --stop-instances` exits with 0 if a holder dies before it gets SIGTERM

Found by an independent tester of the latest fixes, a model, which killed one of 12 holders while the first 8 were moving.

**Cause.** The command opened an instance's `reports/only-copy` file only when it sent the signal.

**Fix.** It opens that file of every running instance from its start, and checks it at each exit.

**Cost.** One file descriptor for each instance.

**Test.** `test_exit_status_names_a_holder_that_died_before_its_signal`.
