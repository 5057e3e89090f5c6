# The dashboard counted a paused gateway's connections as lost

Found by an independent tester of the dashboard, a model. No client was dropped.

**Cause.** A silent gateway counted as a dead one until its next report.

**Fix.** Until then the reason is `gateway_lost (presumed)`.

**Cost.** None.

**Test.** `test_dashboard_marks_presumed_and_incomplete_resets`.
