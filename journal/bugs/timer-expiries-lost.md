# A move lost expiries of POSIX timers

**Finder.** An independent tester, a model.

**Symptom.** A server that added `1 + si_overrun` for each signal lost the ticks of every pause. The signal of a deleted timer was delivered.

**Cause.** The target armed the timer with its remaining time, at least 1 ns, and queued a copy of its pending signal. A copy has no overruns, and survives `timer_delete`.

**Fix.** The target arms the timer with `TIMER_ABSTIME` at its first undelivered expiry, so the kernel queues the signal and counts.
No call shows that expiry while the signal is pending. So the source takes the signal, reads its overruns, and arms its own timer in the same way, which keeps an abort exact.

**Rejected.** Assuming that a pending signal arrived during the stop: a blocked one may be hours old.

**Cost.** An overdue timer of `CLOCK_REALTIME` becomes an absolute one, which follows later steps of that clock. Timers of CPU clocks, and those whose signal number is also pending from another sender, still get a copy.

**Tests.** `memory::periodic_timer_loses_no_expiry` and `case_pending_timer_signals` in `crates/splice-image/tests/images`.
