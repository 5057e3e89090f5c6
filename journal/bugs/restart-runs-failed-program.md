# A restart runs a failed program that has overwritten the old one

Found by a fixer of rollouts, a model, as the remainder of [another bug](failed-build-without-rollout.md). After a canary's failure, another service of
the same program crashed, and restarted with the failed build. The move after SIGTERM does the same.

**Cause.** A revision names a command, not its files. The operator has replaced those, so the tried build is no longer on the host.

**Open.** These options were compared by reading the code, and none was built.

| option | why it is not safe |
|---|---|
| Refuse the start | One canary's death, even by an unrelated kill, marks the program as failed. Every service of it that crashes would then stay down until an operator acts, and one that gets SIGTERM would lose its state. |
| Start a copy that the agent has kept | The agent knows only some files of a program, which opens the others by path. Old and new files together are a third build that nobody chose. |
| Try other hosts first | It helps only while an installation is incomplete, and control learns a host's digest only at a launch. |

A release that is installed in a directory of its own does not have the problem.

**Test.** `tests/known_bugs/scripts/restart_runs_failed_program.py`, which is expected to fail.
