# A hung target that got no spare was not retried

Found by an independent tester of the shutdown fixes, a model. A shutdown lost a fast program whose hung target had the last slot, the last
attempt or a lock, and all of 8 whose targets hung on one host. Release 0.3.0 loses them too.

**Cause.** The [spare target](shutdown-abandons-slow-target.md) had replaced the retry, but obeyed the budgets, and a host took one at a time.

**Fix.** Spares exceed the budgets. Once a later start overtakes an overdue target, the host is not overloaded, and takes any number of spares.
A target that can get no spare is abandoned, as before.

**Cost.** That target may be only slow (`tests/known_bugs/scripts/shutdown_abandons_slow_target.py`). A spare that waits for a lock of
the hung target instead of exiting still loses the service (one run). By reading, so does one that exits for a lock that several hosts share.

**Tests.** `hung_targets_that_fill_the_budget_are_replaced_in_time`, `hung_target_is_abandoned_if_a_spare_exits_beside_it`.

**Since release 0.5.0** a shutdown is [an evacuation with a deadline](../shutdown-deadline.md), which fixes the open case. Its script became an ordinary test.
