# A Node adapter's move made a frozen object writable

**Found by:** an independent tester of the clients, a model.

**How it showed:** `Object.isFrozen` of an object in `state` was false after a move, so a write that used to fail succeeded.

**Cause:** The structured clone algorithm omits an object's integrity level.

**Fix:** The serializer lists the frozen, sealed and non-extensible objects, and the target restricts them again. A part's objects wait for the snapshot, which may still replace their references. A target of 0.3.0 ignores the list.

**Cost:** A `restore` hook that edits its argument in place throws if that was frozen on the source.

**Tests:** the two about frozen objects in `sdk/typescript/test/moved-values.test.ts`.
