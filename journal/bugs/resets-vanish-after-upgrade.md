# The dashboard showed no resets after a gateway's upgrade and an election

Found by an independent tester, a model. Twenty resets became "None". For about 2 s after any election, the table was also empty without a note.

**Cause.** A new leader rebuilds the counts from each gateway's log of events. An upgrade passed on only the events that were not yet in that log.

**Fix.** The successor continues each log under its id, so the leader's cursor still counts every event once. For its first 5 s, a leader marks the counts as incomplete.

**Cost.** An upgrade transfers up to 16,384 events for each earlier process of the last hour. A process of release 0.5.0 passes none.

**Test.** `test_resets_count_once_after_an_upgrade_and_an_election`, in `tests/test_losses.py`.
