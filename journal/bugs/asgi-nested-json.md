# One deeply nested JSON message made an ASGI service unmovable

**Found by:** an independent tester of overload and hostile clients, a model.

**How it showed:** Every snapshot failed with `RecursionError`, and SIGTERM then destroyed the state.

**Cause:** `pickle` reaches the recursion limit at half the depth that `json` accepts.

**Fix:** After that error, plain containers are pickled innermost first. In a module variable, deep plain data is one
`marshal` value.

**Cost:** Such a snapshot takes a second pass.

**Test:** `test_deeply_nested_json_moves` in `tests/test_asgi_identity.py`.
