# An ASGI move silently changed a constant that came from the clock

The fixer of the ASGI adapter, a model, found it as the remainder of an earlier fix.

- Symptom: `START_TIME = time.time()` had the target's value.
- Cause: only random generators were followed through the startup.
- Fix: the same analysis follows the wall clock. A reading moves if it reaches only scalar variables and no library. It never refuses a move, and a
  rollout reads the clock again.
- Cost: the startup analyzes its source twice. A reading that reaches a container, an object or a library still stays.
- Test: `test_clock_values_of_the_startup_move`, and `test_rollout_reads_the_clock_again`.

**Undone, and open again.** An independent tester of the recent fixes, a model, showed that a clock built from a wall and a monotonic reading stepped back by the
service's age, as only the wall reading moved. An id made of the process id and the time kept the source's process id. Both were exact in 0.3.0.
`test_values_that_mix_the_clock_and_the_process_stay` replaces the two tests.
