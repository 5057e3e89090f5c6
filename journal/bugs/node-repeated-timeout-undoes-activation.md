# The undo of a module's repeated timeout also undid the writes of `handleActivate`

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** After `await ready` on a module's `sleep`, the hook's changes of `state` vanished. Release 0.3.0 was correct.

**Cause:** The undo covered all microtasks that the timeout caused, whoever had awaited it.

**Fix:** It covers only the microtasks without an owner, which are those of the modules. Removing the undo was rejected,
because the timeout would silently change the moved state again.

**Cost:** One more copy of the containers of `state` each time that a module's microtask follows one with an owner.

**Test:** `sdk/typescript/test/background-timers.test.ts`.
