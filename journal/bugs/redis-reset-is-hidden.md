# A lost Redis subscription left a silent gap

**Found by** an independent tester, a model.

**Symptom.** A client got message 49 and then 180, where uvicorn's application got `ConnectionError`.

**Cause.** The shared subscriber connected again by itself, and told no reader.

**Fix.** Each reader gets the error behind its unread messages, also one that a rollout's target claims later. redis-py's own retry policy then decides. An unread error refuses a rollout.

**Cost.** A program that relied on the silent reconnect needs redis-py's `retry`, or must catch the error.

**Test.** `test_lost_connection_follows_the_messages_before_it` in `tests/test_python_pubsub.py`.
