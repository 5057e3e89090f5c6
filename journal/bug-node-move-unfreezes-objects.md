# A Node adapter's move made a frozen object writable

**Found by:** an independent tester of the clients, a model.

**How it showed:** `Object.isFrozen` of an object in `state` was false after a move, so a write that used to fail succeeded.

**Cause:** The structured clone algorithm omits an object's integrity level.

**Failed attempt:** The serializer listed the frozen, sealed and non-extensible objects, and the target restricted them again. An independent tester of that change, a model, found that a `restore` hook that edits its argument then throws: every move aborted, and SIGTERM lost the service. That is worse, so the change is undone. A fix must freeze after the hooks, and also cover `state` itself.

**Status:** Open.

**Tests:** `tests/known_bugs/scripts/node_move_unfreezes_objects.py` shows it. "a restore hook may edit a value that the source had frozen" in `sdk/typescript/test/moved-values.test.ts` guards against the attempt.
