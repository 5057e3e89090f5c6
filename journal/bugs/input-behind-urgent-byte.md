# A move dropped TCP input behind an urgent byte

An independent tester, a model, found it. The reader got the bytes before it, and a clean end.

**Cause.** `FIONREAD` stops at the urgent mark, so the peek looked complete.

**Fix.** A move is refused while either end has such a mark. `POLLPRI` alone misses a mark whose byte has been read, so the length is also compared with that under `SO_OOBINLINE`. That adds up to six system calls to the pause for each queue that it reads. A mark whose byte is still in the sender's queue is not detected: that byte becomes ordinary data.

**Test.** `refusal_of_urgent_data` in `crates/splice-image/tests/images`.
