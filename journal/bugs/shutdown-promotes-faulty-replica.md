# A shutdown promoted a replica on a faulty host, although the holder could have moved

Found by an independent tester of the shutdown fixes, a model. The replica was paused or dead, or its `restore` raised, and the service was lost.
Either its host was evacuated, which release 0.3.0 survived, or the first target hung there, which it did not.

**Cause.** Both promoted the replica of a terminating holder. That abandons the target and stops the holder before the replica has restored.

**Fix.** The evacuation promotes nothing. A hung target causes a promotion only if no third host is uncordoned; otherwise a spare target starts.
Never promoting for it failed `policy_move_that_waits_for_the_replica_delays_no_sigterm_or_evacuation`.

**Cost.** A program that waits for its replica's lock moves after about 19 s, or fails over at its exit, instead of failing over after 5 s.
A target that exits on the replica's host and is sent there again, or needs the replica's slot, still causes a promotion.

**Tests.** `evacuation_keeps_the_replica_of_a_terminating_holder_until_its_move_ends`,
`hung_target_beside_the_replica_of_a_terminating_holder_causes_no_promotion`.
