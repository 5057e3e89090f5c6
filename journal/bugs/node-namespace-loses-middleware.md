# A move removed the password check of a Socket.IO namespace

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** A namespace that a listener had created admitted any client after a move.

**Cause:** The target created each namespace by name, and never compared its middlewares or listeners.

**Fix:** The source counts those that each namespace has gained at run time, and a target with fewer refuses. After a
forced move, such a namespace admits nobody until it has its middlewares again.

**Cost:** Such a program must create its namespaces in `restore`.

**Test:** `sdk/typescript/test/namespaces.test.ts`.
