# A shutdown lost most services whose starts competed for a core or a disk

Found by an independent tester of the shutdown fixes, a model. `agent --stop-instances` lost 20 of 28 services whose starts each needed 0.8 s of
one resource. Release 0.3.0 moved all of them.

**Cause.** Two fixes combined. The command signalled 32 holders, whose moves exceeded the budget after 2 s, so 20 targets started together.
Control then took all of them for hung, because each holder had once started in 1 s.

**Fix.** The command signals 8 holders at a time, so a termination timeout starts only when the move can. Control multiplies the expected
start time by the number of starts on the target's host.

**Cost.** A large host's shutdown takes up to four times as long. Several hung targets of slow programs on one host are not retried.
If something else signals many holders at once, [control limits their starts](simultaneous-signals-overload-target.md).

**Failed attempt.** Limiting those targets to twice a host's budget saved 8 of 24 such services, but lost 8 of the 40 in
`no_budget_outlasts_a_terminating_holder`, probably because the last batch was taken for hung.

**Tests.** `test_no_holder_gets_its_signal_before_a_move_can_start`, `targets_that_compete_for_a_host_are_kept`.
