# A harmless `then` on a long-lived promise refuses a Node service's moves

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** After a message ran `closed.then(cleanup)`, moves were refused, and SIGTERM closed that client. Release 0.3.0 moved it.

**Cause:** Every old continuation of the application that can still run blocks moves.

**Not fixed:** The adapter cannot tell `closed.then(cleanup)` from `job.then(reply)`. Undoing the rule would silently lose that
reply again (`bugs/node-old-promise-is-lost.md`), which is worse than a refusal that names the line.

**Test:** `tests/known_bugs/scripts/node_harmless_promise_refuses_moves.py`, which is expected to fail.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
