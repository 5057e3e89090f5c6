# After a move, Java could not see or kill its children

An independent tester, a model, found it. `destroyForcibly` did nothing.

**Cause.** The JDK identifies a process by the start time in `/proc/PID/stat`, which no call sets.

**Fix.** The image carries the times, and the tracer corrects the `read` that follows such an `open`. A filter cannot read a path, so each `open` of that process then stops, for 25 µs or more. That applies only to a process with the JDK's library or psutil, in a program that had several processes at the move, and to its later children. Other readers see the new time. A mount over the file was rejected, because its other fields would freeze.

**Test.** `child_keeps_its_start_time` in `crates/splice-image/tests/images`.
