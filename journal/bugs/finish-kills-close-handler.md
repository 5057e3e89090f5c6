# A finish killed a close handler after 1 s, so `handle_stop` never ran

**Found by** an independent tester of fixes, a model.

**Symptom.** An asynchronous close handler of 1.6 s lost its result, with no fault and default settings. Release 0.3.0
lost it only with more output, probably because it stopped the service a second later.

**Cause.** The libraries give running work 2 s before `handle_stop`, but the sidecar killed its child after the agent's
`stop_timeout_ms` of 1 s.

**Fix.** After a finish or a termination, the sidecar adds those 2 s to the stop timeout.

**Cost.** A hung child of such a service is killed 2 s later. A takeover's timeout is unchanged.

**Test.** `test_finish_gives_handlers_their_time_before_the_stop_timeout` and
`test_termination_gives_handlers_their_time_before_the_stop_timeout`.
