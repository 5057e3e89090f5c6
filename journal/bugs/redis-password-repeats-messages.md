# A rollout that changed the Redis password repeated messages

**Found by** an independent tester, a model.

**Symptom.** About 125 messages were handled by both programs.

**Cause.** The credentials are part of a subscriber's identity, so the target's own subscriber was never cut, and kept all that it had buffered.

**Fix.** A subscriber of the target that has one of the moved topics continues the source's. It gets the marker only if its broker is the same. If a moved topic is subscribed under another address only during the restore, the rollout is refused.

**Rejected or failed.** An identity of host and port alone would merge two users with different rights, and miss a second name of one server.

**Cost.** None.

**Test.** `test_rollout_to_other_credentials_repeats_no_message` in `tests/test_python_pubsub.py`.
