# A shutdown abandoned a target that would have been ready in time

Found by an independent tester of the shutdown fixes, a model. The holder had started at once, its target needed 20 s, and the state was lost.
Release 0.3.0 moved that service.

**Cause.** The [retry after a hung start](shutdown-waits-for-hung-target.md) replaced the target. It had to begin when control could not
tell a hung target from a slow one.

**Fix.** Control starts a spare target beside the overdue one, and the first that is ready gets the grant. The spare belongs to no
attempt until then, so a move still has one target, and no message changes. The first version also
[started spares as a precaution](spare-target-loses-healthy-service.md), and [never abandoned a target](hung-target-without-spare.md).

**Cost.** Format version 4 gains one field and one decision. A move to the spare has no replica of its own.

**Open.** A slow target is still abandoned if no spare can start (`tests/known_bugs/scripts/shutdown_abandons_slow_target.py`). By reading, a spare
that shares a resource with a target that needs over about 22 s makes it miss the deadline. Release 0.3.0 moved both.

**Tests.** `slow_target_of_a_terminating_holder_is_kept`, `hung_target_of_a_terminating_holder_is_replaced_in_time`,
`host_on_which_every_start_hangs_loses_no_terminating_holder`, `spare_target_replaces_a_target_that_exits` and `invariants_hold_with_spare_targets`.

**Since release 0.5.0** a shutdown is [an evacuation with a deadline](../shutdown-deadline.md), which fixes the open case. Its script became an ordinary test.
