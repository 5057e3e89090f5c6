# A Node move restarted a module's cleared interval or ended loop

**Found by:** an independent tester of the clients, a model.

**How it showed:** A countdown went from 0 to -43, and 30 chips from a loop of three sleeps became 60. Release 0.3.0 did the same.

**Cause:** The source listed only single timeouts as ended.

**Fix:** It also lists a cleared interval that has left nothing in its process, unless a pending timer has the same callback. The target
runs an ended loop again, since code may await it, and undoes as many iterations as the source has made.

**Cost:** A loop that awaits I/O at the snapshot looks ended, so the target undoes its iterations up to its next I/O. The limit of 100
iterations bounds that error. A longer loop that has ended still repeats.

**Test:** `sdk/typescript/test/repeated-timeouts.test.ts`.
