# Python handled input of a stream or connection that the service had closed

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** A client that was closed for a wrong password still ran its next command. A refused WebTransport
session's stream and datagram were handled.

**Cause:** Only a handler's error discarded the events that were queued or in the socket.

**Fix:** Every close does, also for a connection's streams and in a snapshot. A stream that opens on a closed
connection runs no handler.

**Cost:** None.

**Test:** `test_input_after_a_close_is_neither_handled_nor_moved` and
`test_refused_connection_runs_no_handler_of_its_streams_or_datagrams` in `tests/test_python_closes.py`.
