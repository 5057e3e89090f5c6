# A forced Go move stalled for 5 s if a handler waited for another event

**Found by** an independent tester of the core, a model, in the other libraries.

**Symptom.** A handler that waits for the next tick kept all input withheld until it was 5 s old. A withheld timer also
fired after a handler had cancelled it.

**Cause.** The drain withheld events and waited for the handlers before `HandleFreeze`, which ends such waits.

**Fix.** `HandleFreeze` runs when the withholding starts. Setting or cancelling a timer drops its withheld event.

**Rejected or failed.** Doing so for `ConnServer`: its hook may lock a mutex that the handlers need.

**Cost.** None.

**Test.** `TestForcedDrainCallsHandleFreezeBeforeItWaitsForHandlers` and `TestWithheldTimerCanBeCancelled`.
