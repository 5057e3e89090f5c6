# A deletion ignored the condition in its body

Found by an independent tester of the control plane, a model. `DELETE /v1/services/NAME` with a stale `expected_version`
or with `dry_run` in the body deleted the service.

**Cause.** Calls without a body accepted any bytes.

**Fix.** They refuse any body but an empty one, `null` and `{}`. Writes also refuse the conditional headers of HTTP,
which control does not evaluate.

**Cost.** None.

**Test.** `malformed_request_gets_an_error_that_names_the_fault`.
