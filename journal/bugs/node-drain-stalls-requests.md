# One slow handler stalled all new requests in a move of a TypeScript service

**Found by:** an independent tester of the libraries' clients, a model.

**How it showed:** Requests waited 4.1 s behind a handler of 4.5 s.

**Cause:** Requests were held back for the whole drain.

**Fix:** They are held back only after the running work has finished, for at most 800 ms before the pause.

**Cost:** Request handlers of over about 2 s that always overlap now abort moves, as in Python, unless `handleDrain`
stops them.

**Test:** `sdk/typescript/test/library-events.test.ts`.
