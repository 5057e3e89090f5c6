# Changes to Fastify's request and to private fields of a request's objects were lost

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** Spent credit returned after a move, and `isRecovered(request)` was false under Fastify.

**Cause:** Only Node's request moved, and only the public fields of its instances.

**Fix:** The adapter finds Fastify's request through its diagnostics channel, and moves its properties. Private fields,
and instances in a `Map` or `Set`, are compared, and a difference refuses.

**Cost:** Fastify's `params` and `query` add to the snapshot.

**Test:** `sdk/typescript/test/connection-state.test.ts`.
