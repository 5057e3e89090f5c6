# The TypeScript test kit passed a `markDirty` that precedes an await and the change

**Found by:** an independent tester of the libraries' clients, a model.

**How it showed:** Such a service lost changes in a cluster.

**Cause:** The kit copied no part while a handler ran.

**Fix:** It copies the dirty parts right after each event.

**Cost:** None.

**Test:** `sdk/typescript/test/library-events.test.ts`.
