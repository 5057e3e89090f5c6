# An ASGI move silently reset what an endpoint had changed outside `websocket.state`

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** A muted client could speak again, if the flag was an attribute of `websocket`, in its scope or session, in a `ContextVar`, or in a dependency's object. An acquired `Semaphore` was free again.

**Cause:** Only the variables that an endpoint's function assigns were compared. Its parameters counted as reproducible.

**Fix:** The target compares those values after the restart, and every object of a live variable that does not move in another way and that the application can change. Regenerated identifiers and timestamps may differ.
It also compares the locks and semaphores on which the application calls `acquire`. A difference refuses the move by name. Moving the values was rejected: a dependency's object may own a database session.

**Cost:** More refusals, and a few microseconds of the pause for each connection. An endpoint that only sends restarts after the release, so its values are not compared.

**Test:** `tests/test_asgi_connection_values.py`.
