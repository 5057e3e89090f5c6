# The declared state of an ASGI application lost slots, private attributes and deletions

**Found by:** an independent tester of the libraries, a model.

**How it showed:** Ids were issued twice, and a claimed prize was paid again.

**Cause:** Only its items or its `vars` moved.

**Fix:** Slots, a mapping's attributes, pydantic's private attributes and the deleted names move too. One of those
that `pickle` rejects stays, as a resource.

**Cost:** None.

**Test:** `test_value_is_exact_after_moves` in `tests/test_asgi_identity.py`.
