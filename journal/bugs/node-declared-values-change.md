# A move silently changed several kinds of declared value

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** A socket's reference into a part, or to a module's constant, became a private copy. Getters froze,
and null prototypes, symbol keys, changed request headers and `binaryType` were lost. A reference back to `state`
forked, as it did under ASGI.

**Cause:** Whatever the structured clone algorithm accepted counted as exact, and each part was cloned by itself.

**Fix:** A second value after each clone has prototypes, hidden fields and the paths of constants. The snapshot lists
the objects that parts share, and the target merges their copies. A getter refuses the move.

**Cost:** One more walk of each part, and an index of its objects during the move. Refusing shared objects was rejected,
because ordinary programs share unchanged ones.

**Test:** `sdk/typescript/test/moved-values.test.ts`.
