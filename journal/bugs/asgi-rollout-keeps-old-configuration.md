# An ASGI rollout replaced the new revision's lazily loaded file by the old one's

**Found by:** an independent tester of the libraries, a model.

**How it showed:** The new revision answered with the old price.

**Cause:** Only getters that read the environment counted as configuration.

**Fix:** So does one that reads a file, unless the application changes the result.

**Cost:** None.

**Test:** `test_rollout_loads_its_own_file_and_keeps_client_numbers` in `tests/test_asgi_identity.py`.
