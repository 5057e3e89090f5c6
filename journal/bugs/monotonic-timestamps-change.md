# A timestamp of `performance.now()` or another monotonic clock is wrong after a move

An independent tester of the clients and libraries, a model, found it. A cooldown on a socket refused every message after a move, and a tick's delta
was negative. Release 0.3.0 has it too. It is open.

`performance.now()` starts with its process, so it goes back by the source's uptime. Node's `process.hrtime`, and Python's `time.monotonic`,
`time.perf_counter` and `loop.time`, start with the machine, so they jump either way between machines. That follows from their clock, `CLOCK_MONOTONIC`,
and was not run on two machines. By its documentation, Go's `time.Time` drops its monotonic reading when it is serialized, and so stays valid.

## The failed attempt

A prototype in the hooks `snapshot` and `restore` advanced the target's `performance.now` to the source's value. The cooldown was then exact. But a game
loop with its last tick's time in `localVariables`, which moves exactly today, got one delta of the source's whole uptime. Every deadline that a package
or the library has computed before the restore would expire likewise. A timestamp is a plain number, so the adapter can neither convert nor refuse it.

The manual now says to use the wall clock. `node_monotonic_timestamp_is_wrong.py` shows the bug.
