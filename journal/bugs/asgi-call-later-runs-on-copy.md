# `asgi.call_later` ran its function on copies of the objects

**Found by:** an independent tester of the libraries, a model.

**How it showed:** A round never ended, even without a move.

**Cause:** The call was pickled at once.

**Fix:** It keeps the live objects, and moves in the same pickle as `state`.

**Cost:** A service with a pending call cannot move back to release 0.3.0's library.

**Test:** `test_value_is_exact_after_moves` in `tests/test_asgi_identity.py`.
