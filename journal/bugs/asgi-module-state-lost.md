# An ASGI move lost a random constant, cached results, a `SimpleQueue` and a large `bytearray`

**Found by:** an independent tester of the libraries, a model.

**How it showed:** Each had its initial value again.

**Cause:** They counted as unchanged, or as resources without state.

**Fix:** A generated constant moves unless startup code reads it. The others refuse the move by name.

**Cost:** More refusals. A constant that startup code reads, and a cached instance of a class, are still the target's
own.

**Test:** `test_value_is_exact_after_moves` and `test_loss_refuses_the_move` in `tests/test_asgi_identity.py`.
