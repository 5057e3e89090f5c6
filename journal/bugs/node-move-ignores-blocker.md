# An unforced move ignored the cause that `findMoveBlocker` returned

**Found by:** an independent tester of the libraries' clients, a model.

**How it showed:** A declared payment was lost in a move that Python refuses.

**Cause:** Only the status report called the method.

**Fix:** The drain and the pause call it too.

**Cost:** None.

**Test:** `sdk/typescript/test/library-events.test.ts`.
