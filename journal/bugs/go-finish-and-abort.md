# A Go service lost its last output at a finish, and ended on an error in `HandleAbort`

**Found by** the developer who fixed both in the Python library, a model.

**Symptom.** An exit directly after `FinishService` lost the queued output and the finish. An error in `HandleAbort`
cost all clients.

**Cause.** Frames are written by another goroutine, and the hook's error ended the event loop.

**Fix.** `FinishService` waits for that write, and the error is logged.

**Cost.** `FinishService` blocks for one write, at most 2 s.

**Test.** `instance_test.go`.
