# A move restarted ASGI tasks that were cancelled or had ended

An independent tester of the clients and libraries, a model, found it. A login timeout that the endpoint had cancelled closed logged-in clients after
a move, and a finished task of the startup added its 10 chips again. Release 0.3.0 has it too.

**It is open: the fix below was undone.**

The target was not told what had ended. The fix's snapshot named the tasks and `loop.call_later` callbacks that an endpoint has created before its
first `receive`, and that were cancelled. The target cancels them after the restarts, usually before their first step. It does not if:

- The connection has a pending one of that name, as with an idle timeout that each message replaces.
- A pending one of that name has no counterpart on its own connection. Connections then share it, and the first restart creates it.
- A later task of that name has finished on that connection, or the task is in `receive`, or its creator awaits it.

A source or target with the 0.3.0 library behaves as before. The cost: a task that has already started during the restart handles its cancellation
again, so an `except` block's message repeats.

## What remains

A first version also covered the lifespan, and passed its test. It was withdrawn after a review: if a handler cancels the startup's `load_model` and
runs a second one, the target cancels its only load. For the same reason, a finished task is neither skipped nor refused. One that adds chips looks
like one that opens its process's database pool.

## Why it was undone

An independent tester of the recent fixes, a model, showed two regressions from 0.3.0:

- Each move ran the cancelled task's done callback or `finally` block again, and so silently changed the declared state.
- A finished task was cancelled because a sibling of its name had been. The endpoint's `await` then closed its client.

A silent change of the state is worse than the old bug's closed connection. `test_move_does_not_repeat_the_done_callback_of_a_cancelled_task`
failed before the undo, and replaces the fix's two tests. `asgi_ended_work_runs_again.py` shows the open bug.
