# Asynchronous code in the Python and TypeScript libraries

## Problem

The libraries declared that handlers are synchronous, and checked nothing. Ordinary code broke that
rule without any error.

- An `async def` handler never ran. In Node, a rejected handler ended the instance.
- `Freeze` was answered at once, so a message that a framework applies on the next loop iteration was
  missing from the snapshot, and no stream was reset.
- `Buffer.byteLength` accepts an `ArrayBuffer`, but `set` copies nothing from one. The frame then held
  uninitialized memory, with other clients' bytes in it.
- A `setInterval` tick during a freeze threw, which ended the instance.

The old libraries fail 18 of the first 19 conformance cases that were added for this work. They pass
the one that replays their own release's frames.

## The order of handlers

| option | verdict |
|---|---|
| Reject `async` handlers | Safe, but authentication and every framework adapter need them. |
| Start each handler at once | A message overtakes the `handle_open` that authenticates it, and one client starts any number of handlers. |
| One handler at a time for the whole service | One client's database call stalls all clients. |
| **One at a time for each stream** | Chosen. A stream has a queue only while a handler is unfinished. |

The queue needed no new flow control. The sidecar already holds a stream after each input quota until
a `Ping` is answered, so the `Ping` waits in the queue. `PauseReading` would have collided with the
service's own use of it. Letting `Writable` pass the queue was considered, so that a handler could
await it. That handler would still hang whenever its client closed, because `Close` waits behind it.
A hang on every run, with a warning, is easier to find.

## A wrong first design: draining the queues

The first version took the snapshot only when all queues were empty. Its tests passed, because none had
a long queue. But 100 messages for a 10 ms handler are far below a quota and take the whole freeze
timeout, so one client could block every move. No quota is small enough for every handler.

Version 2 of the protocol therefore returns unstarted events with the snapshot. They travel in the
trailer that already carried the sidecar's unsent answers, so the checkpoint format is unchanged. A
separate frame for them would have needed its own handling of aborted moves; inside `Snapshot`, a stale
answer is discarded whole.

Three costs remain. The trailer is JSON, up to four bytes for each byte. Each move grants a queued
stream one more quota. The streams of a closed QUIC connection are still drained, because its close
handler waits for them.

## Commands during a freeze

| option | verdict |
|---|---|
| Throw | Ends a Node process, and an asyncio loop even if the move is then aborted. |
| Drop them | After an abort, the state has a tick that no client saw. |
| Send them, or forward them to the target | The target repeats the tick, so clients see it twice. |
| **Defer them** | Chosen. They are sent if this process's state survives, and discarded if it does not. |

A tick during an `async` snapshot may or may not be in it, and the library cannot tell. It sends the
tick's commands and takes the snapshot again.

## Queued callbacks

One loop iteration before the snapshot covers one level of deferral and loses a chain of two. The
libraries instead iterate until the loop has no ready callback, with a bound for tasks that always have
one. Node waits about 1 ms more for `setTimeout(callback, 0)`, but only if some timer exists.

## Cost

`experiments/library_cost.py` echoes 500,000 messages of 64 bytes through synchronous handlers. The
figures are the median and range of seven alternating runs, on 32 cores at a load average of 40 to 60.

| library | CPU for a message, ns | first `Freeze`, µs |
|---|---|---|
| Python, 0.1.0 | 2809 (2454 to 3438) | 167 (113 to 605) |
| Python, now | 2672 (1897 to 3463) | 268 (215 to 441) |
| TypeScript, 0.1.0 | 1455 (1141 to 1735) | 368 (219 to 648) |
| TypeScript, now | 1401 (1183 to 1770) | 566 (400 to 640) |

The cost for each message is unchanged within the noise. Python pays for its new checks by avoiding
enum and attribute look-ups in the two hot functions. In an earlier set of runs, TypeScript's median was
5% worse than before (1,771 against 1,692 ns), also inside the ranges. The freeze is slower because it
now runs the event loop.
