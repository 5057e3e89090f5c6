# An ASGI move lost a delayed task that another task had created

**Found by:** an independent tester of the libraries, a model.

**How it showed:** A confirmed reminder never arrived.

**Cause:** Every child of a task, and every task of the lifespan, was taken to restart.

**Fix:** Only those that their parent has created before its first wait for input or in a loop, or that it awaits,
are. Others are compared with the target's.

**Cost:** More refusals.

**Test:** `test_delayed_work_of_a_lifespan_task_refuses_the_move` in `tests/test_asgi_tasks.py`.
