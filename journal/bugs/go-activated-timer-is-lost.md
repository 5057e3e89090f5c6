# A plain Go move silently lost a timer that only the first holder's `HandleActivate` set

An independent tester of the clients and libraries, a model, found it: the hook started a match only if the state had none, and the match never ended.

- Cause: the hook's timers were exempt, and nothing checked that the target's hook sets them. The wait for the hook's goroutines had widened that.
- Fix: the target's hook must set a timer with each such function, unless its revision lacks that function or the timer has captured a connection.
- Cost: all clients are reset, not kept by a refusal, because the target's hook runs after the release. So are those of a rollout that keeps
  the function and no longer sets its timer, unless `LocalVariables` names it.
- Test: `test_timer_of_only_the_first_activation_resets`, which failed first.

**Undone, and open again.** An independent tester of the recent fixes, a model, showed a hook that correctly sets its timer from a deadline in the state. If that
timer fired before the check, a plain move reset all clients. A fired timer leaves no trace in the runtime.
`test_activated_timer_that_is_due_at_once_resets_nobody` replaces the test.
