# One hung start made a shutdown lose a service

Found by an independent tester of the operator's tools, a model. The holder exited after 25 s, while two hosts were idle.

**Cause.** The target had the whole `start_timeout_ms` of 30 s.

**Fix.** Control abandons the target at the last time at which a retry is likely to finish, judged by the holder's own start: after 19 s
for a fast program. That includes the target of a move from before the SIGTERM. A fixed early timeout would lose slow programs, and a holder
that waits longer would break the promise of `termination_timeout`.

**Cost.** A target that needs 19 to 24 s, although its holder started at once, is now abandoned. No retry fits if the program needs over 10 s,
and none is tried for a holder that started under release 0.3.0, whose start time is unknown. A [spare target](shutdown-abandons-slow-target.md) now replaces this retry where it can start.

**Tests.** `hung_target_of_a_terminating_holder_is_replaced_in_time`, `slow_target_of_a_terminating_holder_is_kept`.
