# A Node adapter's move made a frozen object writable

**Found by:** an independent tester of the clients, a model.

**How it showed:** `Object.isFrozen` of an object in `state` was false after a move, so a write that used to fail succeeded.

**Cause:** The structured clone algorithm omits an object's integrity level.

**Failed attempt:** The serializer listed the frozen, sealed and non-extensible objects, and the target restricted them again. An independent tester of that change, a model, found that a `restore` hook that edits its argument then throws: every move aborted, and SIGTERM lost the service. That is worse, so the change is undone.

**Fix:** The target restricts the objects after `handleActivate`, if `state` or a socket reaches them.

**Still open:** What only a hook moves stays writable. The target cannot tell `snapshot: () => rules` from `snapshot: () => Object.freeze({ ...game })`, whose copy `restore` keeps and the program goes on to edit. Without `parts`, so does `state` itself (`bug-node-state-reference-forks.md`).

**Cost:** One walk of `state` and the sockets' properties at the activation, if the snapshot has such an object. Work that `handleActivate` does not await cannot edit them.

**Tests:** `sdk/typescript/test/moved-values.test.ts`, whose case about the hooks fails with the first attempt. `tests/known_bugs/scripts/node_move_unfreezes_objects.py` shows what remains.
