# A leader that paused repeatedly never replaced a dead host

Found by an independent tester of the core, a model. With a pause of 1.3 s every 4 s, no takeover began in 75 s,
although control served writes.

**Cause.** Each election or pause restarted every timer.

**Fix.** `Scheduler::plan` commits the silence that it has observed since the interruption, so the sum survives
elections, and the simulator runs the same code. The gateways' timers could not replace this: they run only while
another holder answers. A holder needs twice its timeout, so a single election still grants a whole one.

**Cost.** A few commits after an election while a node is unheard. It needs format version 4. A leader that never runs
for a whole second still decides nothing.

**Test.** `pausing_leader_replaces_a_dead_holder_but_not_one_that_is_heard_at_times`.
