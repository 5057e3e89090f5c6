# A rollout split a listener with a default or rest parameter

**Found by** an independent tester, a model.

**Symptom.** The accounts totalled 90 instead of 100, and the acknowledgement never came.

**Cause.** `Function.length` decided whether a listener takes the callback.

**Fix.** A rollout waits for every acknowledgement that can still be called. See [the design](../abandoned-work.md).

**Cost.** A garbage collection in a rollout that has waited 50 ms for such work.

**Test.** `an acknowledgement that the client awaits completes`.
