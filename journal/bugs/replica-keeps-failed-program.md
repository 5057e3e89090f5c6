# A replica kept a program that had failed for another service

Found by an independent tester, a model. It stayed `in_sync`, and one kill of its holder lost the state.

**Cause.** Failed programs were checked only at a start, and a failed restore was known only to the canary's own service.

**Fix.** A failed restore of a canary fails the program. Each new failure releases the replicas that run that program beside a holder with another one.

**Cost.** Such a service is unprotected until its next replica is in sync. A replica that runs an untried program is still promoted.

**Test.** `replica_is_released_when_its_program_fails_for_another_service`, in `failed_builds/withheld_starts.rs` of `splice-map`.
