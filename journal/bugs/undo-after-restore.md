# After a restore, `rollout undo` reverted an older deployment of another service

Found by an independent tester of the operator's tools, a model. The latest deployment came after the backup. The undo exited with 0, and another service returned to its old password.

**Cause.** The adoption took the running revision without its deployment, and dropped the backup's list of irreversible deployments.

**Fix.** Gateways keep each service's last deployment and that list. A deployment that replaced the backup's running revision is adopted, and can be undone. Any other counts as irreversible.

**Cost.** An undo without selectors is refused if a service was created, or deployed twice, after the backup, or if gateways of release 0.3.0 show a newer revision. A gateway's view grows by three numbers for each deployed service.

**Test.** `undo_reverses_a_deployment_from_after_the_backup` and `undo_after_a_restore_skips_no_deployment_that_it_cannot_reverse`.
