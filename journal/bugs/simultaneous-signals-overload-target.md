# Holders that got SIGTERM together overloaded their target host, and all were lost

Found by a fixer of shutdowns, a model, as the remainder of [an earlier bug](shutdown-overloads-target-host.md). Of 24 services whose starts each needed
1.5 s of one resource, none moved.

**Cause.** After 2 s, their moves ignored the target host's budget, so all 24 starts competed. Control also [took slow targets for hung](shutdown-abandons-slow-target.md).

**Fix.** A host starts at most `max_moves_per_host` targets of terminating holders, or as many as its measured start rate finishes before their
deadline if they compete. That limit at most doubles with each batch. Other moves do not count against it, and the other budgets are still ignored.
Now 16 of the 24 move, which is all that the resource allows. All of 40 services that merely wait for 7 s still move to one host.

**Rejected.** Ignoring the budget just before the deadline: the late starts then slow the last batch, which would have been in time. A holder's own start time
does not tell whether starts compete.

**Cost.** Until the first batch is ready, control cannot tell starts that wait from starts that compete, and assumes the latter. If programs need over 12 s, no second
batch fits, so each target host saves only 8 (`tests/known_bugs/scripts/slow_programs_exceed_target_budget.py`). Release 0.3.0 had that limit for each source too.
The limit does not cover a resource that several target hosts share.

**Services lost of 24**, with one target host. The limit stays, because only without it are more lost than under release 0.3.0.

| each start | release 0.3.0 | without the limit | with it |
|---|---|---|---|
| needs 1.5 s of one resource | 8 | 24 | 8 |
| waits 10 s | 8 | 0 | 4 or 5 |

**Tests.** `overloaded_host_starts_the_targets_that_fit_into_the_termination_timeout`. `targets_that_compete_for_a_host_are_kept` gave each start a fixed 20 s,
however many competed. Its starts now share one resource, and it failed without the fix too. An independent tester, a model, judged the old workload valid,
so it remains as the expected failure `slow_targets_that_do_not_compete_all_start_at_once`.

**Since release 0.5.0** a shutdown is [an evacuation with a deadline](../shutdown-deadline.md), which fixes the open case. Its script became an ordinary test.
