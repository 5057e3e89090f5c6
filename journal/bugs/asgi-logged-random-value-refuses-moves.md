# A random instance id in a log format, or a random startup delay, refused every ASGI move

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** Moves were refused, and SIGTERM closed the clients with 1012. Release 0.3.0 moved these programs.

**Cause:** Every call of a library with an effect counted as keeping the value, and so did a `LoggerAdapter`.

**Fix:** The arguments of `logging`'s configuration and of `sleep` are not followed. A random temporary directory still refuses: its path would move, and its files would not.

**Cost:** After a move, the log format has the target's id, and the variable has the source's.

**Test:** `test_random_values_and_references_into_tables_move` in `tests/test_asgi_startup_values.py`.
