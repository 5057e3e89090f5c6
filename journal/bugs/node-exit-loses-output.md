# A Node service that exited after `finishService` lost its output

**Found by:** an independent tester of replicas, a model.

**How it showed:** With 300 KB of output, the client got a reset, and the finished match was restarted.

**Cause:** What exceeded the socket's buffer was still queued in the process.

**Fix:** An exit listener writes the queued bytes synchronously.

**Cost:** An exit waits up to 10 s for a sidecar that reads nothing.

**Test:** `sdk/typescript/test/processes.test.ts`.
