# An ASGI move turned a module's `object()` in the state into a copy

An independent tester of the clients and libraries, a model, found it: `seat is EMPTY` was false after a move.

- Cause: only containers and the application's objects got a path from their variable.
- Fix: a plain `object` gets one too.
- Cost: the snapshot of such a state is pickled twice.
- Test: the `EMPTY` reference of `test_random_values_and_references_into_tables_move`, which failed first.
- Open: [an instance that the startup itself puts into `state`](asgi-state-instance-is-split.md), and the order of a set of strings.
