# After `wait_restartable`, a stream's later Python handlers overtook its request handler

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** A message found no player, and a close left one in the state.

**Cause:** The stream's queue was released at the first wait for good.

**Fix:** `Open` and `HttpClose` wait for the request handler, and later events queue behind them.

**Cost:** None.

**Test:** `test_later_handlers_wait_for_a_request_handler_that_has_waited` in `tests/test_python_closes.py`.
