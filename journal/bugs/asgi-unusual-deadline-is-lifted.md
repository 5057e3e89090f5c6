# An ASGI move lifts a deadline that is infinite, a century ahead, or in monotonic milliseconds

**Found by** an independent tester of the last fixes, a model.

**Symptom.** The connection's local variable began as the current time, and was reset without a refusal. Release 0.3.0
has it too.

**Cause.** By reading, the check recognizes a deadline only near a known clock's value.

**Fix.** None, and none was attempted.

**Cost.** None.

**Test.** `tests/known_bugs/scripts/asgi_deadline_is_lifted.py`, which is expected to fail.
