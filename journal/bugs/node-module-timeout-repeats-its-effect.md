# A module's fired timeout changed the moved state again

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** With `delay(300).then(() => state.chips += 100)`, a balance of 70 was 170 after a move.

**Cause:** A timeout that has resolved a promise, started a timer or filled a local variable must run on the target too.
It did so after the activation, on the moved state.

**Fix:** The target runs it at the activation, before any input, and then undoes its changes of `state`.

**Failed attempt:** Refusing a timeout whose text has both effects did not see the code behind a promise. Running it
before the clients are restored would spare them its output, but a check for an empty match would end the process.

**Cost:** For such a program the pause copies the containers of `state`. Its output, its changes of parts, and those
after a further wait still repeat: see `bugs/node-module-timeout-repeats-other-changes.md`.

**Test:** `sdk/typescript/test/background-timers.test.ts`.
