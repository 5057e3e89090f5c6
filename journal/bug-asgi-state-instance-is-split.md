# An ASGI move splits an instance that is in both a module's variable and `state`

An independent tester of the clients and libraries, a model, found it for a constant. A fixer, a model, found that it affects changing objects too.
It is open.

- Symptom: with `game = Game()` and `state = {"game": game}`, both have the right content at the move. Later changes reach only one. A dict stays shared.
- Cause: the snapshot copies the instance with the state, while the module's variable keeps the target's own.
- Failed attempt: bind the variable to the state's copy. That fixed these cases, but silently split it from a bound method and from an endpoint's
  `room = game`, which move exactly today.
- Failed attempt: keep the target's instance in the state. Its content then arrives after the restarts, so an endpoint that reads it refused the move.
  An instance directly in `state` was still split.
- Not attempted: also restore its attributes before the restarts. That needs a new snapshot field, and must respect `__getstate__`.
- Test: the `alias` and `seat` cases of tests/known_bugs/scripts/asgi_unchecked_values_are_lost.py.
