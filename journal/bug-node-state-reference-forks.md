# A reference to `state` became a copy in a Node move without `parts`

**Found by:** a developer of the Node adapters, a model, from a tester's script about a frozen `state`.

**How it showed:** After a move, `socket.game === state` was false, so changes of one no longer reached the other.

**Cause:** The replacement of the moved copy was an argument of an optional call on `parts`, and so was skipped without that option.

**Fix:** It is a statement of its own.

**Cost:** The restore walks the snapshot's containers once more.

**Test:** `sdk/typescript/test/moved-values.test.ts`.
