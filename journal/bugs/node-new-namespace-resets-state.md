# A listener of `new_namespace` reset the restored state

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** A game's score went from 5 to 0 in a move.

**Cause:** The target created dynamic namespaces after it had assigned `state`.

**Fix:** The target undoes what those listeners change in `state`. Creating the namespaces first was rejected, because a
listener may read `state`.

**Cost:** One shallow copy of `state`, only with such a listener.

**Test:** `sdk/typescript/test/namespaces.test.ts`.
