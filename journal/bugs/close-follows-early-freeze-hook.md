# After SIGTERM, a close ran after `handle_freeze` in Python and TypeScript, and its changes were lost

**Found by:** an independent tester of the latest fixes, a model.

**How it showed:** `handle_close` added to a batch that `handle_freeze` flushed into the state. With handlers of 0.6 s, 70 of 80 records remained, and nothing reported the loss.

**Cause:** A regression of calling the hook in a forced drain. The drain withheld input and timers, but not closes, connection opens or answers.

**Fix:** From that call on, the libraries withhold every client event. The events move with the snapshot, or run after an abort. A second call of the hook was rejected, because a hook need not be idempotent.

**Cost:** A handler that waits for a close or an answer must be ended by the hook, as in a pause.

**Tests:** "no client event follows the handleFreeze of a forced drain" in `sdk/typescript/test/quiescence.test.ts`, and the same in `tests/test_python_handover.py`.
