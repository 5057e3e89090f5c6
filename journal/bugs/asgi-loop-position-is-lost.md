# An ASGI move restarted a `for` loop around `receive`, and refused a `receive` in a `while` condition

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** A comprehension that receives three messages lost two, and a limit of three password attempts allowed a fourth.
An endpoint with `while (text := await websocket.receive_text()) != "quit"` could never move.

**Cause:** An iterator and a comprehension's list are on the frame's evaluation stack, and only variables were compared. CPython emits a `while` condition twice, and positions were instruction indexes.

**Fix:** The collector lists a suspended coroutine's stack. The target compares what remains of each iterator, and the length of each partial result, and refuses a difference.
A position is the first instruction with the same source range.

**Cost:** Such a loop refuses moves unless its restart skips the finished items.

**Test:** `test_progress_of_a_for_loop_refuses_the_move` and `test_loop_that_a_restart_continues_moves` in `tests/test_asgi_connection_values.py`.
