# `agent --stop-instances` exited with 0 after it had lost services

Found by an independent tester of the operator's tools, a model.

**Cause.** It saw only that the processes had exited.

**Fix.** It keeps a file open for each instance, in which the SDK records whether its exit loses the service. That needs neither the agent nor
control, which may have stopped. The command fails, and names those services.

**Cost.** The unit fails on a host with a service that cannot move. A program with the Rust SDK of release 0.3.0 records nothing.

**Test.** `test_exit_status_names_the_lost_services`.
