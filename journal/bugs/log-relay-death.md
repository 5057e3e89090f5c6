# The death of a log relay destroyed its service

**Found by** an independent tester of the documented limits, a model.

**Symptom.** The service's next write failed, and its clients were reset.

**Cause.** The relay was the pipe's only reader.

**Fix.** The agent keeps the pipe open and restarts the relay, also one that it has adopted. A relay that dies while its
agent is down still breaks the pipe.

**Cost.** Two descriptors for each instance count against the agent's limit, which halves the default `max_instances`.

**Test.** `test_output_survives_the_death_of_its_relay`.
