# An oversized request left a Go handler blocked in `Read`

**Found by** an independent tester of the libraries, a model.

**Symptom.** Deferred calls did not run, and the user stayed online.

**Cause.** The close event hit the same error before it woke the reader.

**Fix.** The error drops the incomplete input and wakes the reader. Input after any close is discarded.

**Cost.** None.

**Test.** `TestReadReturnsAfterAnOversizedRequest`.
