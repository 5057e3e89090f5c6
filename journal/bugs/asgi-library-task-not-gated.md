# A library's task called an ASGI application outside the holder

**Found by:** an independent tester of the libraries, a model.

**How it showed:** A scheduler repeated 230 invoice numbers in one move.

**Cause:** Only tasks of the application's own coroutines were tracked.

**Fix:** A library's task of the lifespan is tracked too if one of its arguments is a function of the application.

**Cost:** Such a task refuses moves while it waits for a socket.

**Test:** `test_library_task_with_a_callback_runs_only_in_the_holder` in `tests/test_asgi_tasks.py`.
