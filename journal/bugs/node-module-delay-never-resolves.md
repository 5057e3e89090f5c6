# A Node move stopped a loop that starts after a module's delay

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** After `await delay(300); setInterval(tick, 50)`, a move completed, and the target never ticked.

**Cause:** A regression of the fix that runs a module's timeout only once. The target cleared `setTimeout(() => resolve())`, so its promise stayed pending.

**Fix:** A timeout that has resolved an older promise runs again, like a `sleep`.

**Cost:** The code after such a delay runs in each process, as in 0.3.0.

**Test:** "a module's timeout counts as a sleep" in `sdk/typescript/test/timers.test.ts` checks the classification, and not a move.
