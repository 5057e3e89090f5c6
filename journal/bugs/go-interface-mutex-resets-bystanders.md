# An idle Go handler's mutex behind an interface resets bystanders in a forced move

An independent tester of the recent fixes, a model, found it. It is open, as part of the known issue of idle mutexes.

- Cause: [the search behind interfaces](go-mutex-behind-interface.md) finds a read mutex that 0.3.0 did not see, and a mutex records no owner.
- That search stays, because the old bug was worse: a connected client saw half of a change. No other fix was attempted.
- Test: go_idle_lock_resets_bystanders.py, which is expected to fail. Its mutex is a plain variable.
