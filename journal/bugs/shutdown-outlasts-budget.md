# A shutdown lost the services that waited for a move budget

Found by an independent tester of the operator's tools, a model. `agent --stop-instances` lost 16 of 40 services that
start in 7 s, beside three idle hosts.

**Cause.** It signalled all holders at once, which started every termination timeout, but only eight could move at a time.

**Fix.** The move of a terminating holder exceeds every budget after 2 s. Exempting only the source would still fail with one
other host. The command signals 8 instances at a time, so that the starts of a large host do not all compete for the same cores.
This replaces the displacement of other moves, which could quarantine a healthy host or halt the rollout of a slow program.

**Cost.** A shutdown may briefly load the other hosts beyond their budgets. A host with over 8 holders that cannot move takes 47 s
instead of 25 s. The systemd unit's timeout is 10 minutes.

**Tests.** `no_budget_outlasts_a_terminating_holder`, `terminating_holder_ends_no_move_of_another_service`.
