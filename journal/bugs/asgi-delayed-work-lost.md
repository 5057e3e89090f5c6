# An ASGI move lost delayed callbacks of built-in methods, and any task beside a `handle_activate` hook

**Found by:** an independent tester of the libraries, a model.

**How it showed:** A ban never ended.

**Cause:** Only callbacks with the application's code were listed, and any hook exempted all tasks.

**Fix:** The caller of `call_later` and `call_at` is recorded. A hook exempts only the functions that its code
reaches.

**Cost:** More refusals.

**Test:** `test_delayed_work_of_a_lifespan_task_refuses_the_move` in `tests/test_asgi_tasks.py`, and
`test_unrelated_activation_hook_does_not_excuse_a_lost_task` in `tests/test_asgi_identity.py`.
