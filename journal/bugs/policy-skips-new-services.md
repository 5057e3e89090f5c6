# A new service kept its address for almost two intervals of the policy

Found by an independent tester of the operator's tools, a model. After 1.25 intervals, 13 to 17 of 20 addresses were unchanged.

**Cause.** Only the start of a round queued moves.

**Fix.** A service that gets its first holder, or that a change brings into the selection, joins the current round if its offset is still ahead.

**Cost.** A finished round may become unfinished again.

**Test.** `service_that_is_selected_during_a_round_keeps_no_address_for_longer`.
