# A restarted agent marked the holder's files as outdated

**Found by** an independent tester, a model.

**Symptom.** If the source of an earlier move was still on the host, the next restart started empty.

**Cause.** The supervisors started in random order. The source's saw no running instance, and set a flag that nothing cleared.

**Fix.** The flag is gone. The agent registers all instances before any supervisor runs, and a source touches only a directory with its own label.

**Rejected or failed.** Clearing the flag in the holder's supervisor, which leaves the same race for a source that has exited.

**Cost.** None.

**Test.** `test_restarted_agent_keeps_the_files_beside_an_earlier_source`.
