# A long error message left its move granted for good

**Found by** an independent tester, a model.

**Symptom.** After a `restore` error of over 64 KiB, the service could never move again.

**Cause.** Control refuses an instance's body of that size, and the reporter dropped the whole batch.

**Fix.** Each reason is cut to 4 KiB when it is queued, and a batch is limited in bytes as well as in length.

**Cost.** None.

**Test.** `test_long_error_aborts_its_move`, `long_reasons_leave_every_batch_below_the_limit`.
