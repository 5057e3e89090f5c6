# Two readers of one Redis channel swapped their backlogs in a move

**Found by:** an independent tester of the libraries, a model.

**How it showed:** Messages were relayed twice and never archived.

**Cause:** Backlogs were handed out in an arbitrary order.

**Fix:** They are matched by the subscribing functions, and then by the order of creation.

**Cost:** None.

**Test:** `test_each_reader_of_a_channel_gets_its_own_backlog` in `tests/test_python_subscriptions.py`.
