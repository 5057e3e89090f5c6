# The reshuffle policy silently left addresses unchanged

Found by an independent tester of the control plane, a model. It showed when all other hosts were cordoned or dead, and when a
`snapshot` raised an error.

**Cause.** It readdressed only in a cluster of one host, or after a refusal.

**Fix.** It also readdresses when no target has room, and after the last attempt. `splice status` lists each service whose address
is overdue, whatever the cause. An earlier attempt at this fix missed services without agents that have no standby.

**Cost.** None.

**Test.** `service_without_a_target_host_is_readdressed`, `service_whose_attempts_all_fail_is_readdressed`,
`service_that_keeps_its_address_is_a_problem` and `policy_without_a_standby_is_a_problem`.
