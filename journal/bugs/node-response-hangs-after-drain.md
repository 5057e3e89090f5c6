# A Node response hung after its first `drain`

**Found by:** an independent tester who tried public bug reports of other systems, a model.

**How it showed:** `pipe(response)` after one large write never sent anything, and then blocked moves.

**Cause:** Only Node's own server clears the flag behind `writableNeedDrain`.

**Fix:** The response reports its connection's flag.

**Cost:** None.

**Test:** `sdk/typescript/test/stock-behaviour.test.ts`.
