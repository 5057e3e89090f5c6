# The search for Go mutexes ends silently on a long path

**Found by** an independent tester of the last fixes, a model.

**Symptom.** A locked mutex in the middle of a long `container/list` is not found, so a connected client can see half of
a change.

**Cause.** The search ends at a path of 1,024 bytes.

**Fix.** None, and none was attempted.

**Cost.** None.

**Test.** None yet. The README lists it with `tests/known_bugs/scripts/go_unfinished_work_is_lost.py`, which has no such
case.
