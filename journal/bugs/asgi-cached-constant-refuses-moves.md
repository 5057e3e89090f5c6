# A cached ASGI result that is equal in every process refuses moves

An independent tester of the recent fixes, a model, found it. It is open, and 0.3.0 moved such programs.

- Symptom: a `functools.cache` function returns `settings.sample` or a seeded generator's result, and the move is refused with its name.
- Cause: [the check for cached keys](asgi-cached-random-key-changes.md) matches the names in the function's code, and compares no values.
- That check stays, because the old bug was worse: a signing key changed silently. Naming the function in `local_variables` allows the move.
  No other fix was attempted: the target may not have called the function, so it has no value to compare.
- Test: the `seeded` case of asgi_cached_function_stops_moves.py, which is expected to fail.
