# A failed `--json apply --wait` printed the document of a success

Found by an independent tester of the operator's tools, a model. The exit status was 1.

**Cause.** The result was printed before the wait.

**Fix.** It is printed after the wait, so that a failure prints its error.

**Cost.** After a failed wait, the JSON output lacks the committed changes.

**Test.** `test_apply_waits_no_longer_for_a_broken_command`.
