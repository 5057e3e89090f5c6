# A reference to an ASGI application's `state` object became a copy in a move

**Found by:** an independent tester of the libraries, a model.

**How it showed:** Old and new clients drew numbers from two different games.

**Cause:** The snapshot pickled the items of `state`, so the object itself was one more value.

**Fix:** `state`, the hooks and the objects of module variables are references in the pickler's memo.

**Cost:** Such a snapshot is pickled twice, and release 0.3.0's library refuses it.

**Test:** `test_value_is_exact_after_moves` in `tests/test_asgi_identity.py`.
