# `--stop-instances` moved nothing on a stalled disk

**Found by** an independent tester, a model.

**Symptom.** The command blocked before it asked for any move.

**Cause.** It first called `mkdir` on existing directories, and wrote its marker.

**Fix.** A child process tries the first write. If that takes 3 s, the command writes nothing.

**Rejected or failed.** A thread with a timeout: a process cannot exit while one of its threads is blocked in the kernel. A stall that begins after the probe still blocks the command's later writes.

**Cost.** Without the marker, control may choose the host as a target meanwhile.

**Test.** `test_service_moves_off_a_stalled_disk`.
