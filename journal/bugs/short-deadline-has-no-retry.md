# After SIGTERM, one hung start lost a holder whose timeout was under 30 s

Found by an independent tester, a model. Release 0.4.0 had saved the same program, and its programs have such a timeout.

**Cause.** Release 0.5.0 relied on the retry after `start_timeout_ms`, whatever the deadline.

**Fix.** If that retry would be too late, a spare target starts after half of the time, and the first keeps running. To avoid
[an earlier bug](spare-target-loses-healthy-service.md), the target must be 3 s slower than its holder's start was, and the spare stays within the budgets and
avoids hosts with other overdue starts.

**Cost.** A second start for a slow target. A program that needs more than about half of its timeout cannot start twice, and starts that compete for more
than the timeout cannot all finish. No schedule changes that.

**Test.** `hung_target_gets_a_spare_if_the_deadline_precedes_its_timeout` and `target_gets_no_spare_while_it_is_on_schedule_or_competes_with_others`,
in `deadlines.rs` of `splice-map`.
