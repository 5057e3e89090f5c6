# A repeated ASGI long poll missed a Redis message of the pause

**Found by:** an independent tester of the libraries, a model.

**How it showed:** The request hung.

**Cause:** It counted as new, so it did not claim its moved messages.

**Fix:** A repeated request claims them, by its stream.

**Cost:** None.

**Test:** `test_repeated_long_poll_gets_the_message_of_the_pause` in `tests/test_python_subscriptions.py`.
