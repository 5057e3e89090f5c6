# A Node adapter's move made a frozen object writable

**Found by:** an independent tester of the clients, a model.

**How it showed:** `Object.isFrozen` of an object in `state` was false after a move, so a write that used to fail succeeded.

**Cause:** The structured clone algorithm omits an object's integrity level.

**Failed attempt:** The serializer listed the frozen, sealed and non-extensible objects, and the target restricted them again. An independent tester of that change, a model, found that a `restore` hook that edits its argument then throws: every move aborted, and SIGTERM lost the service. That is worse, so the change is undone.

**Second failed attempt:** The target restricted the objects of `state` and the sockets after `handleActivate`. That crashed healthy targets, so it is undone too (`bugs/node-restored-freeze-crashes-target.md`).

**Status:** Open. The target cannot tell when its own startup has finished with an object.

**Tests:** `tests/known_bugs/scripts/node_move_unfreezes_objects.py` shows it. `sdk/typescript/test/moved-values.test.ts` guards against both attempts.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
