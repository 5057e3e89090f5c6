# An operation showed no lost state although its canary had restarted empty

Found by an independent tester, a model. The dashboard and `operation list` said 0.

**Cause.** Only forced moves raised `state_loss_count`.

**Fix.** A service remembers the operation that has counted its holder as lost. A takeover then counts the state there, and a failover does not.

**Cost.** One field in format version 6.

**Test.** `operation_counts_a_dead_canary_as_a_lost_state_unless_it_failed_over`, in `failed_builds/late_faults.rs` of `splice-map`.
