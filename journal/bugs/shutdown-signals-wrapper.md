# `agent --stop-instances` destroyed services whose wrapper catches SIGTERM

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** Clients were reset, and the service restarted empty.

**Cause.** Each process with a handler got the signal. The wrapper then exited, or forwarded a second signal.

**Fix.** Only the process with the SDK's control thread is signalled.

**Rejected or failed.** Using the pid of the ready report: it needs the agent or control, which may have stopped.

**Cost.** A wrapper no longer gets SIGTERM at a shutdown; it sees its child exit.

**Test.** `test_stopping_the_instances_of_a_host_moves_their_services`.
