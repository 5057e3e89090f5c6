# An ASGI move overwrote a constant table that shared objects with a changed list

**Found by:** an independent tester of the libraries, a model.

**How it showed:** After `turns.rotate()` and a move, a guest had the admin's record.

**Cause:** The merge paired items by position, and changed them in place.

**Fix:** An object inside an unchanged variable is named by its path and checksum, and the target uses its own object
there. No such object gets another's content. Moving the unchanged variables too was rejected: large tables would
refuse, and restarts would keep the old objects.

**Cost:** An index of the startup's objects in memory. An object that differs on the target, or is reachable only
through a set, is still copied.

**Test:** `test_value_is_exact_after_moves` in `tests/test_asgi_identity.py`.
