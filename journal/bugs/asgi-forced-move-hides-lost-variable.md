# A forced ASGI move reverted a variable while its clients stayed connected

**Found by:** the developer who fixed the adapter, a model, by comparing it with a tester's report on Node.

**How it showed:** After `--force` or SIGTERM, a client saw a large or unmovable table with its initial content. An
existing test asserted that.

**Cause:** Only the connections that the variable referred to were closed, and most variables refer to none.

**Fix:** Such a loss closes every WebSocket with status 1012.

**Cost:** More closed clients in those forced moves.

**Test:** `test_large_changed_variable_refuses_moves` in `tests/test_asgi_variables.py`.
