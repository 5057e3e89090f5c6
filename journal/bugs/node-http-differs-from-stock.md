# Several parts of `node:http` and `ws` differed from the stock server

**Found by:** an independent tester who tried public bug reports of other systems, a model.

**How it showed:** A header lost a final byte 0xA0, `response.setTimeout` never fired, a `Trailer` header gave 500,
`headersDistinct` was empty, `checkContinue` was bypassed, and sending a `Blob` reset the client.

**Cause:** The adapter's socket and WebSocket lacked these cases.

**Fix:** Each is implemented. Trailers are accepted and not sent.

**Cost:** None.

**Test:** `sdk/typescript/test/stock-behaviour.test.ts`.
