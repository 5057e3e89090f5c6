# A new program's timer id cancelled a timer of the old program

**Found by** an independent tester, a model.

**Symptom.** `timers.clear(state.idleTimer)` cancelled the pending end of a round, and the new timer was gone.

**Cause.** Both programs counted ids from 1, and a restore replaced all timers but kept the new property of `state`.

**Fix.** A timer that is set at the start gets its id from its handler's name and its index. It stays unless an earlier program has set a timer for that handler. Random ids were rejected: the new program could not tell which of its timers the old one had already run.

**Cost.** A source of 0.5.0 has no such record, so the first rollout from it still drops the new initial timers, though it cancels no other.

**Test.** `a new program's initial timer runs once, beside the old program's`.

**The first fix was wrong.** It kept each initial timer whose id was new. A program that sets a timer at run time, and loads it from its database at a start, then closed an auction twice. `a timer that the new program loads again at its start runs once` shows that.
