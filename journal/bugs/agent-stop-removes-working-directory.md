# A stopping agent removed a running server's directory

**Found by** an independent tester, a model.

**Symptom.** After SIGTERM to the agent, a Redis with an empty directory could neither save nor move.

**Cause.** The cleanup was in a destructor, which also ran when the agent's runtime dropped its tasks.

**Fix.** `finish_instance` cleans up, and is called only after the instance's exit.

**Rejected or failed.** Nothing.

**Cost.** None.

**Test.** `test_stopping_agent_leaves_an_empty_directory_to_its_server`.
