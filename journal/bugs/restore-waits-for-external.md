# `restore` failed if an external service had no instance

Found by an independent tester of the operator's tools, a model. It exited with status 1 after 60 s, although the backup
was restored.

**Cause.** It waited for every service to have a holder.

**Fix.** The status counts the services that need only an orchestrator's instance, and the command does not wait for
them.

**Cost.** None.

**Test.** `test_restore_does_not_wait_for_an_external_service_to_start`.
