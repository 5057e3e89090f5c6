# An ASGI rollout gave clients each other's local variables

**Found by:** an independent tester of the libraries, a model.

**How it showed:** After a rollout that changed one comment, one client read another's note.

**Cause:** A rollout excused every changed local variable.

**Fix:** It excuses only one that is computed from no changed variable, state, await or random source.

**Cost:** More refused rollouts.

**Test:** `test_rollout_loads_its_own_file_and_keeps_client_numbers` in `tests/test_asgi_identity.py`.
