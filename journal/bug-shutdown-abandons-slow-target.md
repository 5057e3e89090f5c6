# A shutdown abandoned a target that would have been ready in time

Found by an independent tester of the shutdown fixes, a model. The holder had started at once, its target needed 20 s, and the state was lost.
Release 0.3.0 moved that service. Conversely, one hung target lost a program that needed 12 s to start, beside an idle host.

**Cause.** The [retry after a hung start](bug-shutdown-waits-for-hung-target.md) replaced the target. It had to begin when control could not
tell a hung target from a slow one, so it was either too early for the one or too late for the other.

**Fix.** Control abandons no target for the deadline. It starts a spare target, and the first that is ready gets the grant. The spare belongs to no
attempt until then, so a move still has one target, and no message changes. It obeys the budgets, and starts as late as it can. While the target may
be healthy, it needs a host without other starts. Once the target is overdue, a busy host takes one spare at a time.

**Cost.** Format version 4 gains one field and one decision. A terminating holder whose program needs over about 11 s starts one superfluous process if a host is idle.
A move to the spare has no replica of its own. The spare needs a free address, and cannot start if the hung target has a lock that it needs.

**Open.** Without an idle third host, a hung target of a program that needs over 10 s gets no spare, and neither do 8 hung targets that fill their host's
budget. Healthy starts look the same at that time, and a spare that competes with them would lose services that release 0.3.0 moved
(`tests/known_bugs/scripts/hung_target_loses_slow_program.py`).

**Tests.** `slow_target_of_a_terminating_holder_is_kept`, `hung_target_of_a_terminating_holder_is_replaced_in_time`,
`host_on_which_every_start_hangs_loses_no_terminating_holder`, `spare_target_replaces_a_target_that_exits` and `invariants_hold_with_spare_targets`.
