# A loop of `wait_for(to_thread(...))` or `gather(to_thread(...), ...)` refused every ASGI move

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** "the task run_loop has lasted over 5 s". Release 0.3.0 moved the program.

**Cause:** Only a directly awaited call on a thread marked the start of an iteration. Under these wrappers, a child task makes the call.

**Fix:** From the drain on, the calls of those children are deferred too. The timeout of `wait_for` is suspended meanwhile, so that an aborted move raises no `TimeoutError`.

**Cost:** Such a loop rests from the drain on.

**Test:** `test_periodic_work_moves_between_its_iterations` and `test_timeout_of_a_deferred_thread_call_is_suspended_until_the_abort` in `tests/test_asgi_tasks.py`.
