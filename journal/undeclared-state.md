# Undeclared state and feeds in ASGI and Go, and forced evacuations

## Problem

FastAPI's manual keeps state in module variables. Of six new servers that no move can keep exact, five moved with no
error: a thread, an `asyncio.Protocol`, a chain of `call_later`, an in-memory SQLite database, and client numbers from a
global counter. Only a blocking Redis subscription was refused.

## Python's variables

The options other than the last were rejected by reasoning, and not built.

| option | verdict |
|---|---|
| Refuse if a variable has changed | Refuses every registry of connections. |
| Compare after the restarts, and refuse | The manual's chat, and any server with a cache, could no longer move. |
| Copy before the restarts | `online_count += 1` counts twice, and a check for duplicate names rejects its own client. |
| **Merge in place after the restarts** | Chosen. Objects are paired through the endpoints' local variables, and then by their connection. A regenerated UUID replaces the old one in the moved data. |

Only variables that differ from their value after the lifespan's startup move, so a rollout keeps its new constants.
Still undetected: a random constant, a cached function with parameters, the inside of a library object that `pickle` rejects
or that exceeds 16 MiB, and the per-connection objects of an endpoint that only sends. The test kit runs all instances
in one process, so it has none of these checks.

## Feeds

Application code that no gated task runs is a feed. Threads and protocols are listed. A library's callback is noticed when it
first starts a task, sends, fills a queue or sets an event, so a move can still miss its very first event. Refusing
every callback that a library holds would refuse database pools. Functions behind a library's timers must exist on the target too.

## Go

Go has no reflection over package variables, so they are read through the executable's DWARF. The first version used
`DW_AT_go_runtime_type` with `reflect`, and found no variable of the test server, probably because the linker drops unused
types. Variables are compared and not moved, because their locks are unknown. Captured and local variables, goroutines
and timers are still unchecked.

## Forced moves

A slow snapshot needs time and no loss, so a forced move's attempt after a freeze timeout gets 30 s. Giving that to the
first attempt would stall clients as long for a lost target. A failing snapshot has nothing to move. The evacuation
names the service, and `--discard-state` restarts it through the audited restart command, so no move is recorded as completed.

## Faults of the first version

A review reproduced each of these on a running cluster or executable.

| fault | fix |
|---|---|
| A dict with one changed entry replaced all of a new revision's entries. | A rollout merges plain dicts and sets three ways, with both initial values. |
| Lazily loaded configuration replaced the new revision's. | It stays if it is a `BaseSettings`, or comes from a getter that reads the environment. One from a file still moves, since it may be state. |
| Restarted send loops counted 3 visits as 5. | Numbers that only change outside those loops are set again after the restarts. |
| Any word of 11 letters, and a Unix time, counted as a regenerated identifier and was replaced in unrelated data. | Words refuse the move. Times are not replaced. |
| A deep graph of objects failed the start, or every snapshot. | It refuses the move by name. |
| Go ended with `invalid pointer found on stack` if a slice changed during the check. | Addresses are integers. |

A constant table of 50,000 dataclasses made one pause 885 ms and exceeded the freeze timeout in another, on a busy machine.
A sample would miss changes, so the table is still scanned, and a warning at the start names it. `--discard-state` no
longer follows a timeout, which a lost target causes too. It had also skipped a holder whose hang was found during the evacuation.

## Cost

The functions of `scripts/measure_adapters.py` and `experiments/sidecar_cost.py` ran on an idle 4-core machine, which also had
the clients and a cluster of 9b314da. Each pause is the median of ten moves with 2,000 clients, in ms. The versions within a
series alternated.

| library | first series | second series |
|---|---|---|
| Go, 0.2.0 | 33, 31, 24 | 20, 24, 29 |
| Go, 9b314da | 49, 34, 34 | |
| Go, no garbage collection from the first part until 50 ms after the activation | 34, 31, 25 | |
| Go, with the check of variables too | | 37, 25, 28 |
| FastAPI, 9b314da | 123, 122, 111 | |
| FastAPI, with moving variables | 165, 165, 161 | |
| FastAPI, and no garbage collection in the merge | | 160, 176, 136 |

FastAPI's pause has grown by a third, and garbage collection was the wrong guess. It was not profiled. The next suspect is
reading each endpoint's local variables on both sides.

Go's message rate, with the first of its two changes, was 0.52x, 0.63x and 0.53x of the stock server's in rooms of 1, and 1.9x,
2.4x and 2.2x in rooms of 10. Against 0.2.0, the sidecar of 9b314da with its Python service needed 0.99x, 0.83x and 0.97x of
the CPU time for single messages, and 0.83x, 0.79x and 0.86x for uneven rounds. Neither path was changed, and both miss their targets.
