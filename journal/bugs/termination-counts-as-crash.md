# An exit at the termination timeout counted as a crash, and discarded the replica

Found by an independent tester of the operator's tools, a model. A service had failed over within the last minute, and its shutdown found no target.
It restarted empty, although its replica was in sync.

**Cause.** A second exit within 60 s is a takeover, to discard the input that caused it. The exit after SIGTERM counted as one.

**Fix.** It does not count if the holder's move after SIGTERM is pending, or if the holder reports the reason `terminated`.

**Cost.** None. A real crash after SIGTERM gets one more failover.

**Test.** `exit_at_the_termination_timeout_is_no_repeated_crash`.
