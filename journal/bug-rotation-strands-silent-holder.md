# A CA rotation by the manual stranded a holder that could not reach control

Found by an independent tester of the operator's tools, a model. A holder without an agent was cut off from control from `switch` until `finish`, and served its
client throughout. Control refused its certificate afterwards, and its SIGTERM lost the service.

**Cause.** The manual waited only for a metric that counts connections. `splice status` shows a silent agent or a hung holder, but showed nothing for this one.

**Fix.** `splice status` lists such a holder, and the manual and the `switch` step say to wait for that too.

**Cost.** That holder makes the status report a warning. `rotate-ca` works offline, so nothing enforces the wait, and a holder that has missed `finish` still cannot renew.

**Test.** `holder_that_does_not_reach_control_is_a_problem`.
