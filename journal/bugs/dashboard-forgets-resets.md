# The dashboard forgot a dead gateway's connections at an election

Found by an independent tester of the dashboard, a model. It said "None" after 120 clients were lost.

**Cause.** Only the leader's memory has these counts, and a dead gateway cannot send them again.

**Fix.** For an hour after an election, the page says that the counts are incomplete before it. They stay out of the
log, like all diagnostics.

**Cost.** None.

**Test.** `test_dashboard_marks_presumed_and_incomplete_resets`.
