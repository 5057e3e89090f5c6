# One client's incomplete requests cost a Go server its state at SIGTERM

**Found by** an independent stress tester, a model.

**Symptom.** With 270 incomplete lines of 1 MB, every snapshot exceeded its limit.

**Cause.** Unread input was limited only for each connection.

**Fix.** A forced move carries 32 MiB of it, and resets the streams that have the most. An unforced move still aborts
with the snapshot's size, and costs no client.

**Rejected or failed.** A pool that applies at all times: it would reset healthy uploads without any move.

**Cost.** None in normal operation.

**Test.** `test_forced_move_passes_many_incomplete_requests`.
