# A process's CPU time goes back to 0 in a move

**Finder.** An independent tester, a model, who listed it among the documented limits. It is still open: the fix was undone.

**Symptom.** `getrusage`, `times` and `CLOCK_PROCESS_CPUTIME_ID` go back, so a server that subtracts two readings gets a negative time once.

**Cause.** No system call sets these counters.

**The attempt.** A restored program had a second filter that reported those calls, and the monitor added what the process had used on its earlier hosts. [The patch](../../experiments/image-cpu-time.patch) has that code.

**Why it was undone.** Another tester, also a model, showed that the readings then disagreed with the kernel's own clock for the rest of the process's life. After 1.5 s of earlier use, an absolute `clock_nanosleep` for 100 ms of CPU time returned after 1,724 ms, against 106 ms in release 0.5.0. `timer_settime` with `TIMER_ABSTIME` was late in the same way, and so is a `RLIMIT_CPU` that is computed from a reading. So a CPU watchdog stopped working. Each reading also took 50 µs in a debug build, against 0.7 µs.

Subtracting from each deadline was not built. It needs a stop at every `timer_settime`, the clock of each timer, and a copy of each constant argument that outlasts a further move. `RLIMIT_CPU` has only whole seconds.

**Not attempted.** A thread's CPU clock and the times in `/proc`. Databases and the JVM read a thread's clock for each operation, and one tracer would serialize all their threads.
The time stamp counter and a file's change time have no interface at all: trapping `rdtsc` with `PR_SET_TSC` also traps the vDSO's.

**Test.** `memory::absolute_cpu_deadline_matches_the_clock` in `crates/splice-image/tests/images` fails with the patch's engine. It replaces the patch's own test.
