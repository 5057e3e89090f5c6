# A fenced target's late confirmation cost a recalled source its state

An independent tester, a model, paused a move's target and its agent after the release. Control confirmed the [recall](../recall.md) while the source was paused too.
The target woke first and activated. The audit trail then said "return service ... to the source", and 0.6 s later fenced that generation. The client was reset and the memory was lost, in 6 of 7 runs.

**Cause.** The source discarded its state when it read `Activated`, or when an announced activation timed out. But once it has reported `StateRetained`, control may have fenced the target.
The model allows a discard at any time, because it checks that answers are exact, and not that the state survives.

**Fix.** After `StateRetained`, either event only makes the source report `Released`. It keeps its state until control's view completes the move or recalls it, or until the 60 s for that decision end.
Control ignores that report while a recall is pending, and after it has confirmed one. Before, it turned a pending recall into a takeover.

**Rejected.** Ignoring the target's records altogether. A hook that waits for the source's stop can block the target's answer to control, so a healthy target would be fenced.

**Cost.** If a target begins its activation more than 500 ms after the release, the source's `handle_stop` waits for one commit of control. Without a quorum it waits for up to 60 s, and so does a hook that needs it.

**Tests.** `release_report_completes_the_move_only_before_the_target_is_fenced` covers control. `test_late_confirmation_of_a_fenced_target_costs_no_state` covers the source.
It failed in 3 of 6 runs before the fix, because the woken source could also read control's view first.
