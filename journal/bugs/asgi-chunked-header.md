# An ASGI response with a relayed `Transfer-Encoding: chunked` header became status 500

**Found by:** an independent tester of users' reports, a model.

**How it showed:** uvicorn sent the same response with status 200.

**Cause:** The sidecar refuses that header beside `Content-Length`.

**Fix:** The adapter drops it, because the sidecar chooses the coding.

**Cost:** None.

**Test:** `test_response_may_name_the_chunked_coding_beside_its_length` in `tests/test_asgi_identity.py`.
