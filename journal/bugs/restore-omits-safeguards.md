# A restore ended the drain of an expired gateway, and reverted the policy's halt

Found by an independent tester of the operator's tools, a model. The gateway accepted clients again. The policy's halt was that tester's lead, from reading the code.

**Cause.** The restore did not copy the expired gateways or the finished services. Halts and failed programs came only from the backup.

**Fix.** It copies both. The gateways keep the expired gateways, the halts of the policy and of rebalancing, and the failed programs, so that later changes survive too.

**Cost.** Each change of these sends the group's settings to the gateways.

**Test.** `expired_gateway_keeps_its_last_drain_state`, `policy_keeps_a_halt_or_resumption_from_after_the_backup` and `program_that_failed_after_the_backup_stays_failed`.
