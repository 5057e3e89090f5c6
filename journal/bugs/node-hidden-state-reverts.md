# A move reverted functions, promises, signals, references and properties on Socket.IO's objects

**Found by:** an independent tester of the clients and libraries, a model. A developer, a model, found the references by
reading.

**How it showed:** A state machine in a variable was in its first phase again, `await started` hung, ids from a `static
#lastId` repeated, and `socket.nsp.score` was gone. `let room = lobby` returned to the lobby.

**Cause:** The digest counted all functions, promises and signals as equal. A variable that referred to a module's
object was skipped. Nothing read a room's set, `socket.nsp`, `socket.client` or `socket.conn`.

**Fix:** Each refuses the move by name. Functions are compared by name and text, and in an edited program by name. A
promise of a module or connection listener that input has settled must not be pending on the target. A reassignable
reference is compared by the path of its object.

**Cost:** More refusals. A rollout cannot tell two functions with one name apart. A move back to the library of 0.3.0 is
refused while such a reference exists.

**Test:** `sdk/typescript/test/hidden-state.test.ts`.
