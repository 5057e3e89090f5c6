# `rollout undo` skipped a program that an evacuation or a restart had deployed

Found by an independent tester of the operator's tools, a model. After `host evacuate` had deployed a replaced program, the undo reverted an older deployment of another service.

**Cause.** Only moves that ask for the latest build recorded an irreversible deployment.

**Fix.** Every start that an operator asks for records one, if it replaces only the program. A crash or a SIGTERM does not, so that neither can block the undo of a rollout.

**Cost.** None.

**Test.** `undo_takes_no_older_deployment_for_a_program_that_an_operator_deployed`.
