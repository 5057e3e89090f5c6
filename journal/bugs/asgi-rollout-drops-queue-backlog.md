# An ASGI rollout dropped the end of a long queue

**Found by:** an independent tester of the adapters, a model.

**How it showed:** An endpoint waited for `receive` and `queue.get` with `asyncio.wait`, inside `wait_restartable`. Its six clients lagged behind a
broadcast, and each lost up to 434 messages in a rollout. With `wait_restartable(queue.get())` none was lost.

**Cause:** `asyncio.wait` needs three iterations of the loop for each item, and the task has no hold during them. The pause ran queued callbacks
for at most 1,000 iterations or 0.1 s, and then took that task for idle.

**Fix:** The pause goes on while callbacks are queued and a task has returned from `wait_restartable` in the last round. If that never ends,
as in a loop without any idle time, the freeze timeout aborts the rollout.

**Test:** `test_rollout_waits_for_a_task_that_works_off_a_long_queue` in `tests/test_asgi.py`.
