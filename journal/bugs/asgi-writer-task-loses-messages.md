# An ASGI writer task lost the messages that it had taken

**Found by:** an independent tester of the libraries, a model.

**How it showed:** Echoes were missing after moves with `wait_for(queue.get())`, an anyio stream or `gather`.

**Cause:** Only a direct `Queue.get` marked a consumer, and an unknown wait counted as idle.

**Fix:** Each wait is classified, through the tasks that it awaits. An unknown one is work, and holds the move. A
polled local queue must be empty.

**Cost:** More refusals.

**Test:** `test_move_waits_for_a_message_that_a_task_has_taken` in `tests/test_asgi_tasks.py`.
