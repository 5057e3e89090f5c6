# `ServiceTester.startProgram` passed a program with an empty snapshot

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** The kit reported no error although the manual describes the comparison as on.

**Cause:** `comparesOutput` defaulted to false for programs.

**Fix:** It defaults to true. The kit waits for the second program's listeners, and Socket.IO programs get predictable
ids.

**Cost:** A test of a program with random or timed output must pass `comparesOutput: false`.

**Test:** `sdk/typescript/test/processes.test.ts`.
