# A send-only ASGI endpoint made a move drop the variables that its cleanup named

**Found by:** an independent tester of the libraries, a model.

**How it showed:** A chat's history was empty after a move with one spectator.

**Cause:** The merge skipped those variables, on the assumption that the restarts would fill them.

**Fix:** They are merged like any other. One that the endpoint's setup names too is merged after those restarts.

**Cost:** Up to 1 s more pause while such an endpoint does I/O before its loop.

**Test:** `test_value_is_exact_after_moves` in `tests/test_asgi_identity.py`.
