# Exact adapters: the sidecar, ASGI and Go

## Problem

The tunnel was exact, and the adapters were not. Run as their manuals write them, programs showed these faults:

- `send` never waited. A feed hung its whole service, and a 32 MiB download was reset at 4 MiB.
- A lifespan's loop ran on the target's initial state, and a Redis relay had a gap at each move.
- Background tasks of 1.2 s, one every 0.2 s, aborted every move after a pause of 1 s.
- A task that a handler had started vanished. Server-sent events were reset, even by a move that was then aborted.
- gob turned a pointer to zero and an empty slice into nil, and Go's handlers restarted in random order.

## Work that outlasts the pause

| option | verdict |
|---|---|
| A longer freeze timeout | Every client stalls for the longest task, and overlapping tasks still never end. |
| Finish the tasks on the source after the release | Their changes of state would be lost silently. |
| **`Drain`, a step before the pause** | Chosen. New requests wait while messages flow, and an abort there costs nothing. Messages wait too only if a handler is slower than 100 ms. |

Work older than 5 s refuses the move. The blocker travels in heartbeats and not in the Raft log, and control
never refuses a move by it: a copy that is two seconds old would refuse moves that can succeed, and a blocker that
comes and goes would fill the log. The price is one needless target for each policy round.

A forced move interrupts a slow client before the endpoint that waits for it. Otherwise the sender of a
broadcast would be closed for another client's fault.

A failing snapshot fails a forced move too, with its cause, and blocks an evacuation until `service restart`. One version
started the target empty in the third forced attempt. It was removed: the source cannot tell an evacuation from a rollout,
and control recorded a completed move, so only a log line showed the loss. Two causes have a smaller remedy under `--force`:
a connection whose own state cannot be pickled, and the readers of a Redis server that denies the marker's channel, get
status 1012.

## Backpressure and Pongs

`RequestWritable` was enough: a library asks after 64 KiB and waits at 256 KiB. No answer arrives in the pause, so the
limit is 2 MiB there. A first version gave each wait a new hold, and an endless feed never became a blocker.

The timeout for Pongs is on only under ASGI, where uvicorn has it too. `ws` has none, and a client that answers
only while its program reads would have been closed by an upgrade of Splice. It first ignored a client with a
backlog, but then one frozen client blocks a broadcast for good. It now counts unless the backlog advances.

## What a restart cannot rebuild

The adapter cannot see which local variables matter. It can compare: endpoints now restart before the release,
and the target refuses if one ends, waits at another `receive`, or lacks a task that the source had. Guessing on
the source, from the position of the first `receive`, would have refused programs that keep their login in
`websocket.state`. The comparison counts against the freeze timeout, so it gets 300 ms, and later faults close
their connection.

Three programs were still wrong with no error: a counter in a local variable, a loop that sleeps between a change and its
output, and a send-only endpoint that relays a feed.

| option | verdict |
|---|---|
| Compare every local variable | Refuses nearly every chat: the last message, and a UUID that is only a key, differ after a restart. |
| Write the variables into the restarted frame | Needs `ctypes` before Python 3.13, and a send loop has sent its first value by then. |
| Require `context.call` | A note in the manual does not stop a wrong result. |
| **Liveness analysis of the bytecode, cached for each await** | Chosen. It runs on Python 3.11 to 3.14. |

For an endpoint that reads, the target compares the live variables that the loop assigns, that are random, or that hold an object
which the function created. A UUID or timestamp counts only if the loop formats it or computes with it. A send loop cannot be
compared, so its source holds the move while a live variable has left its initial constant, while it waits in a client library, or while it
sleeps with a change behind it and an await ahead. A loop that has held a move starts no further step in the pause, or the steps of many
connections would always overlap. The first version refused any variable that an `async with` block assigns, because the block might
suppress an exception.

These are heuristics. They miss variables of modules, a UUID that only a helper function formats, objects that a send loop
creates or that nest other objects, and a feed that arrives through a callback.

A task factory wraps the application's own coroutines, so that they take no step while the process lacks the current
state. Libraries' tasks are not wrapped, because a restore or a shutdown may need a connection pool's worker.

## Subscriptions

| option | verdict |
|---|---|
| A marker on each `PubSub`'s own connection | The target has none before its endpoints restart, which is after the cut. |
| **One shared connection, and an inbox for each `PubSub`** | Chosen. The target subscribes ahead from the list of channels, and a restarted reader claims its inbox by channel and connection. Redis counts one subscriber for the process. |

Unread messages before the marker travel in the part, so a slow reader does not lengthen the pause.

## FastAPI's pause

Routing and parsing parameters were nine tenths of a restart, and they are not the application's code. For a route without
dependencies, validators or the application's middlewares, they now run ahead, and the task waits just before the
endpoint. Other routes restart as before. CPU time inside the pause for 2,000 clients, in one process on a
machine at load 80:

| version | ms |
|---|---|
| Endpoints restart in the pause | 861, of which about 200 were one garbage collection right after it was enabled again |
| Routing ahead, positions found ahead, and new objects moved to the oldest generation | 61 and 83 |

The three changes were not measured apart. On a cluster at load 30 to 77, the longest gap that a client saw in ten moves was 66 to
199 ms with a median of 92, so the target of 25 ms is still missed. With `restarts_ahead` the median was 24. The message rate
was 1.6x to 2.3x of uvicorn's in rooms of 1, and 2.6x to 3.5x in rooms of 10.

## Go's state

A list of corrections beside gob's output would not have handled cycles or pointers as map keys. A codec of about 400 lines
keeps zero, empty and shared values, and refuses a pointer into a slice or struct. Handlers restart one by one, ordered
by when each first read from a new call stack. The order of the streams was wrong for a server that seats players at their login.
The order has a price: handlers no longer start in parallel. Alternating with 0.2.0 at load 66, the median pause for 2,000 clients
was 55 and 69 ms against 30 and 46. Tracking the first `Read` was then nearly half of a restart, and now follows the pause.
After that, at load 74, the medians were 81 and 83 ms against 66 and 60.

## Mistakes

- The scope announced ASGI 2.4 for HTTP, and uvicorn announces 2.3. Starlette then never noticed that the client of an
  idle event stream had left, so its blocker stayed for good.
- A worker that slept between `Queue.get` and its output counted as idle, and a move lost its queue.
- anyio wraps each task's coroutine, so the tasks of its task groups counted as a library's, and were neither gated nor awaited.
- A forced move cancelled a blocking task and left its client connected. It cancelled a lifespan's task for good, even if it was then aborted.
- A hold lasted for a whole queue of events, so a busy stream looked like one endless handler.
