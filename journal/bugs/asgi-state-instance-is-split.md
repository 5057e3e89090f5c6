# An ASGI move splits an instance that is in both a module's variable and `state`

An independent tester of the clients and libraries, a model, found it for a constant. A fixer, a model, found that it affects changing objects too.
It is open.

- Symptom: with `game = Game()` and `state = {"game": game}`, both have the right content at the move. Later changes reach only one. A dict stays shared.
- Cause: the snapshot copies the instance with the state, while the module's variable keeps the target's own.
- Failed attempt: bind the variable to the state's copy. That fixed these cases, but silently split it from a bound method and from an endpoint's
  `room = game`, which move exactly today.
- Failed attempt: keep the target's instance in the state. Its content then arrives after the restarts, so an endpoint that reads it refused the move.
  An instance directly in `state` was still split.
- Failed attempt: also restore its attributes before the restarts. See below.
- Test: the `alias` and `seat` cases of tests/known_bugs/scripts/asgi_unchecked_values_are_lost.py.

## Restoring the target's instance in place

A `dispatch_table` entry made the unpickler return the target's own instance, to which `pickle` then applied the source's attributes.
Each program below ran in `ServiceTester`, which moves it between processes at every step.

The attempt fixed all seven split cases: an item of `state`, an attribute of it, a member of a list, an instance from the lifespan,
slots, `__setstate__` and a cycle. A bound method, an endpoint's `room = game`, and a replaced or removed instance stayed exact.
But it silently broke programs that work today. So did a variant that also reverts the restarts' changes to the instance's containers.

| program | today | in place | in place, and reverted |
|---|---|---|---|
| An endpoint's setup calls `game.names.append(name)`. | One entry | Another entry after each move | One entry |
| It registers its socket in `state["game"].rooms`, whose rooms' `__getstate__` drops the sockets. | Registered | Registered | Not registered |
| It increments a counter of `state["game"]` if `is_recovered`. | Counted | Lost | Lost |
| `game.settings` is also the module's `settings`, with a value of the process. | The target's value | The source's value | The source's value |

The two references have opposite rules. A restart's change through a variable is overwritten afterwards, and an unchanged variable keeps the
target's value. A restart's change through `state` stays, and `state` always has the source's value. With one object, the library cannot tell
which reference the code used, so either rule breaks programs that rely on the other. A changed dict's variable is bound to the state's copy
only after the restarts. For an instance, that was the first failed attempt.

The attempt was undone before it was tested in rollouts or with snapshots of 0.3.0. Restoring in place would have to choose one rule for
such an instance, as a breaking change with an upgrade step.
