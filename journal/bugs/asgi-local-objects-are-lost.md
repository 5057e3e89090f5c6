# An ASGI move silently reset local variables that were no plain numbers or strings

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** A logged-in `user` was None again, a `Decimal` balance of 80 was 100, and the buffer in `buffer += await receive_text()` was empty.

**Cause:** The comparison omitted every value that it could not encode, and every float. A variable whose value already waited on the evaluation stack counted as dead.

**Fix:** The target compares the class and content of each live variable that a loop assigns, and the standard library's numbers, dates, buffers, hashes and iterators. The operands that precede an await in its statement are live.
Two more of the kind refuse the move now: a module's hash object, and a counter that a loop without output assigns to the state.

**Cost:** More refusals. A local timestamp, as of a rate limit, now refuses the move if the restart leaves it at 0 or None.

**Test:** `test_local_object_refuses_the_move` in `tests/test_asgi_connection_values.py`.
