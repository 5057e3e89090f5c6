# The search for Go mutexes ends silently on a long path

**Found by** an independent tester of the last fixes, a model.

**Symptom.** A locked mutex in the middle of a long `container/list` is not found, so a connected client can see half of
a change.

**Cause.** The search ends at a path of 1,024 bytes.

**Fix.** None, and none was attempted.

**Cost.** None.

**Test.** `tests/known_bugs/scripts/go_long_list_hides_mutex.py`, which is expected to fail.
