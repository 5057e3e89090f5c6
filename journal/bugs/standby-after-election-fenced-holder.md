# A standby that returned just after an election fenced its live holder

Found by an independent tester of the core, a model. Holder and standby were cut off for 12 s. The holder was fenced 1.3 s
after the standby's return, if the leader was less than 3 s old.

**Cause.** The standby restarted the timer, but for a new leader the gateways' timers overrode that restart.

**Fix.** The gateways' timers count only once the replacement has been present for `holder_timeout_ms`.

**Cost.** After an election, such a takeover is later by the time that the standby needs to reach the new leader.

**Test.** `standby_that_returns_after_an_election_restarts_the_timeout`.
