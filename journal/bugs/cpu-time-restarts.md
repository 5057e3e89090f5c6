# A process's CPU time went back to 0 in a move

**Finder.** An independent tester, a model, who listed it among the documented limits.

**Symptom.** `getrusage`, `times` and `CLOCK_PROCESS_CPUTIME_ID` went back, so a server that subtracts two readings got a negative time.

**Cause.** No system call sets these counters.

**Fix.** A restored program has a second filter that reports those calls. The monitor adds what the process has used on its earlier hosts. The filter is installed before the rounds, so the pause has only one more batch for each process.

**Cost.** After a move, each such call stops its thread twice.

**Not fixed.** A thread's CPU clock, the times in `/proc`, and the elapsed ticks that `times` returns. Databases and the JVM read a thread's clock for each operation, and one tracer would serialize all their threads; that would harm more servers than the step does.
The time stamp counter and a file's change time have no interface at all: trapping `rdtsc` with `PR_SET_TSC` also traps the vDSO's.

**Test.** `memory::cpu_time_of_a_process_continues` in `crates/splice-image/tests/images`.
