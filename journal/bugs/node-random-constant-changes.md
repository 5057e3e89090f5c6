# A Node move replaces a module's random value

**Found by:** an independent tester of the clients, a model.

**How it showed:** After `const KEY = randomBytes(32)`, a move invalidated the issued tokens. Release 0.3.0 did the same.

**Cause:** Only the module variables that have changed since the start are compared, and no variable can be set from outside.

**Failed attempt:** The source also sent the digests of unchanged variables. That refused the move for a random key, but also for a path with the process id and for a start time, which must differ. SIGTERM would close the clients of those healthy programs.

**Status:** Open.

**Test:** `tests/known_bugs/scripts/node_unread_values_are_lost.py`, which is expected to fail.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
