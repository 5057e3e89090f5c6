# An ASGI move lifted a deadline in whole seconds or in milliseconds

An independent tester of the recent fixes, a model, found it.

- Symptom: a local `until = int(time.time())`, later 60 s ahead, was the current time again, so a rate limit ended.
- Cause: integers, milliseconds and nanoseconds were exempt as timestamps, but only float seconds [counted as deadlines](asgi-deadline-counts-as-timestamp.md).
- Fix: both checks use the same scales of the wall clock.
- Cost: such a deadline now refuses the move, like one in float seconds.
- Test: two rows of `test_local_object_refuses_the_move`, which failed first.
