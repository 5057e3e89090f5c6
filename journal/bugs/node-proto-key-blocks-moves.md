# One message with the key `__proto__` made a Node service unmovable

**Found by:** an independent tester of resource limits and malformed input, a model.

**How it showed:** `state.players[name] = {}` with that name refused every move, and SIGTERM closed all clients.

**Cause:** An object whose prototype is plain data counted as a class instance.

**Fix:** Such a prototype moves with the object.

**Cost:** None.

**Test:** `sdk/typescript/test/moved-values.test.ts`.
