# A timer that a goroutine of `HandleActivate` set counted as lost

An independent tester of the recent fixes, a model, found it: the hook ran `go tick()`, and `tick` set `time.AfterFunc`. Moves were refused, and SIGTERM reset the clients.

- Cause: the hook's timers were listed as soon as it returned.
- Fix: while there are more goroutines than before the hook, the listing waits up to 10 ms. A later timer still counts as a handler's, because timers record no creator.
- Cost: about 10 ms of pause if the hook starts a goroutine that lasts.
- Test: `test_shared_pool_and_activated_timer_move[asynchronous]`, which failed before the fix.
