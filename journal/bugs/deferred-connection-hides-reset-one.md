# A move dropped an unaccepted connection that had been reset

An independent tester, a model, found it. With `TCP_DEFER_ACCEPT` and an idle client, the server never got the input of another client.

**Cause.** The freeze compared the accept queue's length with the number of the relay's unaccepted connections. One that was not in the queue stood for the reset one.

**Fix.** It counts only those for which `sock_diag` finds an established socket, so the move is refused until the server has accepted. That costs one query for each unaccepted connection.

**Test.** `reset_connection_in_the_accept_queue_is_not_dropped` in `crates/splice-image/tests/images`.
