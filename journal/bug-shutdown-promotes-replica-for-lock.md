# A shutdown promotes a replica whose restore fails, if the target waits for that replica's lock

**Found by** an independent tester of the last fixes, a model.

**Symptom.** The program takes a lock of its host, the first target is on the replica's host, and `restore` fails there.
The service was lost although a third host was healthy. Release 0.3.0 moves it.

**Cause.** By reading, a terminating holder fails over to free its replica's lock, and control does not know whether the
replica can restore.

**Fix.** None, and none was attempted.

**Rejected or failed.** Undoing the promotion. A shutdown would again release the last replica and lose the service
whenever no process can start, which needs no lock and only one fault.

**Cost.** None.

**Test.** `tests/known_bugs/scripts/spare_target_waits_for_next_replica.py`, which is expected to fail.
