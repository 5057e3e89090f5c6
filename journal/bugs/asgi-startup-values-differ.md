# An ASGI move silently kept the target's own random values, cached instances and table entries

**Found by:** the fixer of the ASGI adapter, a model, from the remainder of an earlier fix.

**How it showed:** After a move, a key that was derived from `secrets.token_hex()` was another one, and the room that a cached `get_room(name)` had returned was empty.
An object of a shuffled table or of a set was copied if `state` referred to it, so that the table and the state then had two objects.

**Cause:** A variable that had not changed since the startup was taken to be equal in every process. Only a scalar that no startup code read was exempt.
A cached function was checked only for lists, dicts and sets. A path to a constant had no step into a set, and a failed lookup fell back to a copy.

**Fix:**

- `_randomness.py` follows the results of generators through the code that the startup runs. Every variable that they reach moves. If one has also reached code outside the application, such as a middleware or a library's object that `pickle` rejects,
  the target compares checksums and refuses by name. A rollout moves only plain tokens, since any other value may hold new configuration.
- A cached instance refuses the move if the application can change one of its attributes.
- A set's member, and an entry under a tuple or an object, is found by its checksum. If the target has no equal object, the same program refuses the move by name. A rollout still copies it.

**What cannot be detected:** A process id, a host name, a clock or a loaded file also differs between processes, and each process must usually keep its own. The heap does not tell those from state, so they stay unless `state` refers into them.
Randomness that a library generates within its own object has no trace in the application's source.

**Cost:** More refusals. A random instance id that the lifespan passes to a broker must be named in `local_variables`. Unchanged random tables are copied in the pause.

**Test:** `tests/test_asgi_startup_values.py`.
