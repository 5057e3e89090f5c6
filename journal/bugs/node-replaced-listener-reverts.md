# A move returned a connection to its login listener or login loop

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** Alice's chat message "bob" logged her in as bob.

**Cause:** All bound functions, and all results of one wrapper, have the same text. The position of a message loop was
never compared.

**Fix:** A listener that replaces one with the same text is identified by the functions that it wraps. A target that
waits where the source had already passed refuses.

**Cost:** Such a program must choose its listener or loop from the connection's state.

**Test:** `sdk/typescript/test/connection-state.test.ts`.
