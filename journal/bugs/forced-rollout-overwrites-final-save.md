# A forced rollout lost the final save of a server whose files were outside the agent's directory

Found by an independent tester, a model. Redis with a `--working-directory`, or with its dump below a `--shared-path`, returned the values from before its last save.

**Cause.** The new program first starts beside the old one, as a test. There it opened the same files, and loaded the old dump. It then either became the holder
with that, or got SIGTERM and saved it over the holder's final save.

**Fix.** For such a service nothing starts before the holder has exited. The target's agent only reports the program, so a rollout still skips an unchanged one and
refuses a failed one. Control cannot see a path that is not declared, so every forced deployment now starts again after the holder's exit, and a sidecar kills a server
that has never served with SIGKILL. That alone was rejected for declared files, because a start can write too: Redis truncates the tail of its log.

**Cost.** With declared files, a new program that cannot start costs the restart that `--force` has accepted. Without any files, a forced rollout's outage grows by one start.
The test start still opens an undeclared path.

**Test.** `test_forced_rollout_loads_a_final_save_outside_the_own_directory`, in `tests/test_working_directories.py`.

**The fix was incomplete.** A second tester's build could not start. Control blamed the host for that, and started the previous revision on another one, which had other files at that path.
Such a failure no longer counts against the host. `test_revision_that_cannot_start_leaves_a_server_on_the_host_of_its_own_directory` shows that.
