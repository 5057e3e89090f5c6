# A shutdown promotes a replica whose restore fails, if the target waits for that replica's lock

**Found by** an independent tester of the last fixes, a model.

**Symptom.** The program takes a lock of its host, the first target is on the replica's host, and `restore` fails there.
The service was lost although a third host was healthy. Release 0.3.0 moves it.

**Cause.** A regression of [waiting for a spare target](shutdown-promotes-faulty-replica.md). The move's next replica already has the lock on the third host, so the spare blocks too.
Without any fault, the holder then exits after 26 s and its replica takes over, where release 0.3.0 moves it at once. Dropping the next replica for a spare may fix it.

**Fix.** None, and none was attempted.

**Not undone.** Without the wait, a hung target promotes an unchecked replica. Without the promotion, a shutdown releases the last replica and loses the service
whenever no process can start, which needs no lock.

**Cost.** None.

**Test.** `tests/known_bugs/scripts/spare_target_waits_for_next_replica.py`, which is expected to fail.

**Since release 0.5.0** a shutdown is [an evacuation with a deadline](../shutdown-deadline.md), which fixes the open case. Its script became an ordinary test.
