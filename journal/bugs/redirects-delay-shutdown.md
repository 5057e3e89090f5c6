# After a gateway's crash, redirecting sources delayed the signals of a host's shutdown.

An independent tester of the latest fixes, a model, found it on real processes. Release 0.3.0 did not have it. Of 40 services, 8 had no signal when the host powered off after 15 s, and lost their state.

**Cause.** `agent --stop-instances` limits the instances that have its signal, and counted a source until its exit, which a
dead gateway delays by 25 s.

**Fix.** The agent creates a file when an instance has released its service, and the command no longer counts that instance.
The assignment on disk could not tell, because it is that of the launch.

**Cost.** None new. The command still waits up to 25 s for the last source's exit, after all services have moved.

**Test.** `test_sources_that_redirect_a_dead_gateway_delay_no_signal` failed without the fix.
