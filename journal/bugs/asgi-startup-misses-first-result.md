# An ASGI startup that slept for its own loop's first result did not get it

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** A lifespan started a loop that refreshes a token, slept 0.2 s, and read the token. It raised `KeyError`, or went on with None.

**Cause:** A regression of the fix that suspends the lifespan's loops during the startup, so that no target pays a round twice. A sleep released no loop.

**Fix:** During an `asyncio.sleep` of the startup, a loop runs its first iteration if the code between that sleep and the `yield` reads a variable or an object that the loop uses.
Running every loop during every sleep would bring the double payment back.

**Cost:** That one iteration also runs on a target, as it does in each process under uvicorn.

**Test:** `test_startup_may_sleep_for_the_first_result_of_a_loop` in `tests/test_asgi_tasks.py`.
