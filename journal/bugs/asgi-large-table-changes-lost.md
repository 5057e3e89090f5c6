# An ASGI move lost late changes of a large table, and counts that were only logged

**Found by:** an independent tester of the libraries, a model.

**How it showed:** A confirmed `heapreplace` was undone, and 20,000 counts became 0.

**Cause:** The pause compared only the length of a table that no function seemed to change, and a logged variable
counted as unread.

**Fix:** The source compares every variable in the pause. Only a variable that nothing reads may stay.

**Cost:** The pause grows with the size of constant tables.

**Test:** `test_change_of_a_large_table_by_a_library_after_the_scan_moves` in `tests/test_asgi_identity.py`.
