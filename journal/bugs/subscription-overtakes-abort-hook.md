# Subscription messages reached a Python service before `handle_abort` had ended

**Found by** an independent tester, a model.

**Symptom.** About 22 messages were added to a batch that the hook then replaced.

**Cause.** The abort woke the readers before it ran the hook.

**Fix.** They are woken after the hook, or after the freeze hook's timeout, so that a hook which awaits a message does not hang.

**Cost.** None.

**Test.** `test_messages_wait_for_the_abort_hook` in `tests/test_python_pubsub.py`.
