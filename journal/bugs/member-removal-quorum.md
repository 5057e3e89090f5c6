# An accepted removal of a control node destroyed the quorum

Found by an independent tester of the control plane, a model. With one follower just crashed or its fsync hung, removing
the healthy follower left a cluster that committed nothing.

**Cause.** The check trusted an earlier reply to a heartbeat, which needs no disk.

**Fix.** The leader commits an audit entry, and requires a majority of the remaining voters to store it.

**Cost.** One audit entry for each attempt. A refusal takes 2 s.

**Test.** `removal_counts_no_voter_that_has_just_crashed`.
