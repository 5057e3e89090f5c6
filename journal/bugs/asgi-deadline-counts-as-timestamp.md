# An ASGI move lifted a mute whose deadline started as the current time

An independent tester of the clients and libraries, a model, found it.

- Symptom: `muted_until = time.time()`, later an hour ahead, was the current time again after a move.
- Cause: any source value was accepted if the restart's value was a timestamp.
- Fix: each process classifies a float or `datetime` by its own clocks. A value over 1 s ahead that restarts as the current time refuses the move.
- Cost: more refusals. A shorter cooldown is lifted, as otherwise a busy service could never move.
- Test: three rows of `test_local_object_refuses_the_move`, which failed first.
- Open, with no attempt: an `asyncio.Event`, a `Future` and a closure's `nonlocal` in a local variable. A connection's task often sets its event,
  and no task runs in the pause, so a comparison would refuse healthy programs.
