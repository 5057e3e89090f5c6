# A module's timeout that filled a local variable through a call did not run on the target

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** With `setTimeout(() => loadPrices(), 300)` and `localVariables: ["prices"]`, clients got `undefined`
after a move. Release 0.3.0 was correct.

**Cause:** A fired timeout ran again only if its own text named a local variable.

**Fix:** The search follows every function and method whose name the callback uses. A cleared timeout, and one
that only increments a local counter, do not run again.

**Cost:** The search is by name, so a timeout may run again needlessly.

**Test:** `sdk/typescript/test/background-timers.test.ts`.
