# The ASGI adapter calls a cached `*args` or `**kwargs` function without arguments

An independent tester of the recent fixes, a model, found it. It is open, and 0.3.0 has it too.

- Symptom: the function's exception aborts the move. If the startup has filled the cache, the service cannot start.
- Cause: `read_singleton`, `has_cached_token` and `list_cached_results` count only named parameters.
- No fix was attempted. Counting the variadic ones too would stop moving the result of a function without parameters that a decorator wraps.
- Test: the `varargs` case of asgi_cached_function_stops_moves.py, which is expected to fail.
