# An ASGI endpoint that looped on `asyncio.wait` lost the message that it was handling

**Found by:** an independent tester of the libraries, a model.

**How it showed:** About three confirmed messages were lost in five moves.

**Cause:** Its pending `receive` task released the endpoint's hold.

**Fix:** Whenever another task receives, the endpoint holds the move except where it waits for input. So does a long
poll that has taken an item from a queue.

**Cost:** Such an endpoint's frames are inspected at each step.

**Test:** `test_move_waits_for_a_message_that_a_task_has_taken` in `tests/test_asgi_tasks.py`.
