# An ASGI move replaced a random key, but not the copy that the startup had stored in a library

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** After `os.environ["A"] = "Bearer " + KEY` or `app.title = KEY`, a move completed, and the two disagreed.

**Cause:** Only a call counted as passing a random value on. An assignment did not.

**Fix:** The target of each such assignment is resolved against the variables after the startup, through local variables, parameters and returned values. If a library's object holds it, or a local variable with a library's result, the value refuses the move by name. A variable that the code itself exports to the environment no longer counts as read from there.

**Cost:** Such programs are refused until they take the key from the environment. Moving the copy too was rejected: the library may have derived other values from it.

**Test:** `test_random_value_stored_in_a_library_refuses_the_move` in `tests/test_asgi_startup_values.py`.
