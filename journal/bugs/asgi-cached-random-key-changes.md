# An ASGI move silently changed a random key in a cached function, or one that a loop had stored in libraries' objects

An independent tester of the clients and libraries, a model, found it.

- Cause: a cached scalar counted as configuration, and a loop's variable had no source.
- Fix: both refuse the move by name. No call can set the result of `functools.cache`.
- Cost: more refusals.
- Test: `cached key` and the `set_keys` row of tests/test_asgi_startup_values.py, which failed first.
- Open, with no attempt: a random default of a dataclass or a pydantic model that is instantiated after the startup. The library keeps its own
  copy. Refusing every such default would stop the common `settings = Settings()`, which moves exactly.
