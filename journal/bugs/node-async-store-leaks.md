# Every client of a Node service ran with the last user's `AsyncLocalStorage` store

**Found by:** an independent tester who tried public bug reports of other systems, a model.

**How it showed:** After one login with `enterWith`, anonymous clients got that user's account.

**Cause:** All handlers ran in the asynchronous resource of the one socket to the sidecar.

**Fix:** Each stream has a scope of its own. So has each held request, recovered connection, interrupted connection and
message of a subscription.

**Cost:** One `runInAsyncScope` for each event.

**Test:** `sdk/typescript/test/stock-behaviour.test.ts`.
