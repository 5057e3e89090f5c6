# After an early status 200, a lost upload ended with a clean close

An independent tester of the gateway's fixes, a model, found it.
An instance was killed during an upload that it had answered, and the client saw no error.

**Cause.** The fix for refused uploads discarded the rest of an upload after any complete response.

**Fix.** It does so only after status 300 or above.

**Cost.** A reset during an upload can overtake a 2xx response, as in 0.3.0. So can one that follows a gateway upgrade, which does not transfer the status.

**Test.** `test_lost_upload_is_reset_after_an_early_success_status`.
