# Frequent new Redis subscriptions aborted every move, so that SIGTERM lost the state

**Found by:** an independent tester of the libraries, a model.

**How it showed:** 22 attempts failed with "a subscription began too shortly before the pause".

**Cause:** The target had to have every topic before the marker, and nothing stopped new ones.

**Fix:** In the pause, the source publishes its final topics to the target, which subscribes and then publishes the
marker itself.

**Cost:** Two more round trips to the broker in such a pause.

**Test:** `test_subscription_that_begins_just_before_the_pause_moves` in `tests/test_python_subscriptions.py`.
