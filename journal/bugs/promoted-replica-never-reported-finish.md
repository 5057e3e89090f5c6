# A promoted replica never reported the finish that it continued

Found by the history checker of an independent tester of the core, a model. A match finished while control was down, and
its host died. The service then stayed for good, and started empty after the next failure.

**Cause.** A replica restores before its promotion. It reported the finish once at that point, when control ignores it.
A gateway's report hides the bug, unless the gateway is lost too.

**Fix.** A replica neither reports nor advances a finish before its promotion, and the finish timeout starts only then.

**Cost.** None.

**Test.** `test_promoted_replica_reports_a_finish_that_only_it_knows`.
