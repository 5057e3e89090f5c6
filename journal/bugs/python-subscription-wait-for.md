# A Redis message that `wait_for` returned could be lost in a move

**Found by:** an independent tester of the libraries, a model.

**How it showed:** About five messages were lost in six moves.

**Cause:** The hold ended with the inner task that had read the message.

**Fix:** If that task returns a value, the hold lasts until the next read.

**Cost:** None.

**Test:** `test_message_that_a_task_has_returned_holds_the_move_until_the_next_read` in
`tests/test_python_subscriptions.py`.
