# Exact moves under the Node adapters

## Problem

The adapters were tested with one chat server. Programs from the frameworks' manuals lost data in moves
with nobody disconnected: `onmessage` and `onAny` listeners were not awaited, a pending `setTimeout` never
fired, `once` fired twice, and a listener from a login vanished. A move that was later aborted had already
closed every client with a pending acknowledgement. All have one root: the adapter assumed that calling the
connection listener again reproduces a connection, and never checked.

## Who checks

| option | verdict |
|---|---|
| The source refuses if a listener was added after the setup | It refuses correct programs too, which add that listener again when they see `recovered`. |
| The target checks after its activation | Too late to refuse. It can only close. Kept for connection listeners that take over 400 ms. |
| **The target runs the connection listeners in its restore, and compares** | Chosen. Their output is deferred until the activation. So are their publications through the Redis adapter, and the close listeners of a forced move. Their own calls to a database happen in an aborted move too. |

A listener or timer is identified by its event and a hash of its source text. Counts alone miss the common
login: `once("message")` replaced by `on("message")` leaves one listener. The same comparison removes what had
fired on the source, and gives a re-created timer its remaining delay. That uses private fields of Node's
`Timeout`, and has run only on Node 20.

Variables in closures were invisible until [they were compared](node-variables.md). That is why `graphql-ws` is refused by its subprotocol, and why the
test kit's second instance matters.

## Finding work that no listener returns

| option | verdict |
|---|---|
| Wrap each way to register a listener | Needed for errors and long work, but it misses `query().then(reply)` in a block body. |
| Patch the global `setTimeout` | It misses `timers/promises`, and cannot tell a module's game loop from a client's timer after an `await`. |
| **One async hook that passes an owner to each timer and promise** | Chosen. The rates below include its cost. |

- A promise may never settle, as the loser of a race. So an unreturned one without I/O is awaited for 5 s, and then ignored.
  Once a program has had such a promise, young ones no longer abort a move either. Both are limits, not proofs.
- A timer from `node_modules` is mostly a pool's idle timeout, and would refuse every move of a busy server. It is
  matched if possible, and otherwise dropped. The exception is a caller named `debounce` or `throttle`, which delays the application's own call.
- A `for await` loop always has a pending promise. By age alone, each move would pause for 500 ms. The call site of
  the promise tells the iterator's `next` from the loop's body, and is captured only on sockets with such a loop.

More work was later found to vanish:

| work | options | choice |
|---|---|---|
| A promise older than 5 s, and I/O with only a callback | A collection before the pause would separate dead promises from live ones, but a race with a long-lived promise stays reachable. A stack trace for each promise costs too much. Neither was built. | The I/O itself counts: `fetch`, `http`, child processes, files, DNS and key derivation. A query on a pooled connection has no resource of its own, so a promise counts if its owner wrote to a socket within 100 ms of it, and that socket has been silent since. One with only a callback looks like a one-way write, and remains invisible. |
| A timer with `unref` | It was the way to declare a timer dispensable. On a listening server it fires like any other. | It counts, unless it only resolves a promise. |
| A plain Redis subscription | Its messages look like a database's answers. | The `SUBSCRIBE` command is recognized as any client writes it, and a connection without a marker channel refuses the move. |
| A module's `setTimeout` | Clearing one that has fired on the source would skip a process's own initialization. | It waits for the activation and keeps its deadline. One that has fired runs again. |
| State that cannot move, in a forced move | Refusing kept the host from being evacuated. | That property, part or hook value is omitted, and all clients get status 1012. |

The hook that ends such I/O runs before each continuation. In a contended loop of `await`, one took 334, 412 and 372 ns with it,
and 194, 349 and 163 ns without. The rates below precede it.

## Acknowledgements

Release 0.2.0 failed the server's pending acknowledgements in the pause, so that no client could block a move. That
altered connections, also in aborted moves. Now the move waits before its pause for a moment without any. A server
that always has one pending cannot move without `--force`. A client can attach a callback to any event, so one
counts only if a listener has a parameter for it.

## Redis

The cut is a marker on the subscriber's connection. A second problem is the count of servers: a peer reads
`PUBSUB NUMSUB`, publishes a request, and awaits that many answers.

| option | verdict |
|---|---|
| Both processes subscribe, and the idle one answers with nothing | The count changes between a peer's two commands, which gives a timeout or drops a real answer. |
| The target subscribes at its activation, and the source leaves at its exit | Tried: a peer saw 1 server instead of 2. |
| **Messages by pattern, which does not count, and one extra connection that only counts** | Chosen. The target sends `CLIENT KILL` for the source's and `SUBSCRIBE` in one write. The count never changed. |

One pattern covers all namespaces, so that a dynamic one cannot appear too late for the target. The cost is that a
server receives the messages of namespaces that it lacks. Responses bypass the cut, because a listener in the pause may await one.

## Cost

`scripts/measure_adapters.py` ran alternately on release 0.2.0 and on this design, each with its own release
binary, on a shared 32-core machine at load averages of 45 to 150. The figures are contended, and there is no idle run.

| figure | 0.2.0 | now |
|---|---|---|
| Socket.IO, message rate over the stock server's, rooms of 1 | 1.90, 2.47, 1.41, 0.82, 3.47 | 1.26, 1.29, 1.45, 2.23 |
| `ws`, the same | 1.18, 1.20, 1.04, 1.04, 1.04 | 1.27, 1.33, 0.99; the fourth run hit its 100 s limit at load 150 |
| Socket.IO, median pause of six moves at 2,000 clients, ms | 51, 41, 56, 39, 77 | 60, 58, 66, 131 |
| `ws`, the same | 28, 34, 31, 32, 43 | 61, 59, 63, 119 |

The rate target of 0.9 holds. The pause misses its target of 25 ms, and has doubled for `ws`. In five `ws` moves, the
snapshot took 7 to 15 ms, registering the sockets 4 to 8, their connection listeners 10 to 36, and the comparison 5 to 11.
All of it is code that runs for the first time in its process, and the listeners no longer overlap with the gateways' resume.
Rehearsing `on` and the comparison with empty listeners, ahead of the pause, showed no gain above the noise.

A profile of one process with 2,000 sockets and no cluster (load 46, three alternating runs) found no single cause. The restore and
activation took 23, 55 and 20 ms, against 9, 12 and 15 in 0.2.0, and the snapshot 34, 22 and 24 against 17, 10 and 49. With preemptions
removed, no function has over 3 ms: the comparison has about 5 ms in all, the observed `on` 3, and registering the sockets 4.

## Mistakes

- The differential test passed with the atomic replacement removed: its `fetchSockets` loop was itself stalled by the
  pause. It now samples the count, and fails for that fault and for a target that does not discard.
- The first version checked every socket's values just before the pause, a stall of 8 to 24 ms of CPU time. The check is now
  part of copying each socket, and that step takes 1 to 3 ms.
- A `for await` loop over a socket that has closed never ends, and blocked all later moves.
- Counting listeners did not show that a `handleUpgrade` callback had put its socket in a module's set. Now anything but a plain
  `emit` replays the upgrade.
- Two minor collections on the target before the pause gained nothing: 19 to 30 ms of CPU time in the restore, against 21 to 34.
- Output before `terminate` arrived in a test, but a reset does not promise it. It now ends the stream after its
  output with no Close frame, and resets it only if output waits beyond the window.
