# A timer that a forced move withheld fired after its cancellation, in Python and TypeScript

**Found by:** an independent tester of the clients, a model, by reading.

**How it showed:** In a unit test, a timer expired while the drain withheld events. The service then cancelled or replaced it, and the target still handled it.

**Cause:** `cancel_timer` and `set_timer` reached only the sidecar. The expiry was already in the library's queue.

**Fix:** Both calls also discard the queued expiries of their key, including one that waits behind that timer's own handler. An expiry that is still in the sidecar's socket fires, as documented.

**Cost:** One lookup for each call.

**Tests:** "a withheld timer does not fire after its cancellation or replacement" in `sdk/typescript/test/quiescence.test.ts`, and the same in `tests/test_python_handover.py`.
