# An ASGI move silently changed a constant that came from the clock

The fixer of the ASGI adapter, a model, found it as the remainder of an earlier fix.

- Symptom: `START_TIME = time.time()` had the target's value.
- Cause: only random generators were followed through the startup.
- Fix: the same analysis follows the wall clock. A reading moves if it reaches only scalar variables and no library. It never refuses a move, and a
  rollout reads the clock again.
- Cost: the startup analyzes its source twice. A reading that reaches a container, an object or a library still stays.
- Test: `test_clock_values_of_the_startup_move`, and `test_rollout_reads_the_clock_again`.
