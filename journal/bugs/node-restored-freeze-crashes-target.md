# A Node move crashed a target whose startup fills an object of `state` and then freezes it

**Found by:** an independent tester of the fixes, a model.

**How it showed:** The move reported success, and the new holder ended with `TypeError: Cannot assign to read only property`. All clients and the state were lost. The write came from an I/O callback, an interval, a second `sleep`, or background work of `handleActivate`. Release 0.3.0 was exact.

**Cause:** The fix of `bugs/node-move-unfreezes-objects.md` froze the object at the activation, while the target's own startup still had to fill it.

**Fix:** That fix is undone. A `RegExp` still keeps its `lastIndex`.

**Cost:** A move makes frozen and sealed objects writable, as in 0.3.0. That is a known issue again.

**Test:** The "startups" of `sdk/typescript/test/moved-values.test.ts`, which are the tester's four programs.
