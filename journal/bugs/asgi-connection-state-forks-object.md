# An object of an unchanged module table became a copy if a connection's state held it

**Found by:** an independent tester of the libraries, a model.

**How it showed:** Old and new clients waited in separate lists.

**Cause:** Only a variable's own value had an identity across processes.

**Fix:** The snapshot refers to such an object by its path, and carries a copy for a target whose object differs.

**Cost:** Such a snapshot is pickled up to three times.

**Test:** `test_value_is_exact_after_moves` in `tests/test_asgi_identity.py`.
