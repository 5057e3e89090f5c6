# A restartable wait outlived its request, and let later handlers overtake it

**Found by:** an independent tester of the libraries' clients, a model.

**How it showed:** A long poll that a timer had answered still took a message. After the wait, `handleMessage` ran
before the upgrade handler had finished.

**Cause:** Only the sidecar's `HttpClose` ended the wait, and the stream's queue was never blocked again.

**Fix:** Each call that answers or ends a request ends its wait. A handler that continues blocks its stream again.

**Cost:** None.

**Test:** `sdk/typescript/test/library-events.test.ts`.
