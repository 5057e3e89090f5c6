# Adapters for Socket.IO, ws and ASGI

## Problem

Only a service written on Splice's handlers could move. A framework keeps each connection in closures,
timers and coroutine frames, none of which can be serialized.

## Where the adapter attaches

| option | verdict |
|---|---|
| Replay each upgrade to an unmodified server | A prototype paused for 160 to 220 ms at 200 clients, and about 1 s at 2,000. |
| Keep Engine.IO's sockets on fake TCP connections | Its upgrade and heartbeat state is in closures and timers, so a move during an upgrade could not be restored. |
| Imitate each framework's API | Every missing option would be a silent difference, including `verifyClient` and `allowRequest`. |
| **Keep the stock server, and replace its connection object** | Chosen. The stock code still authenticates and runs middlewares. An Engine.IO session becomes one plain record. |

Socket.IO has no hook for a listener's promise or an acknowledgement, so the adapter patches private
methods. The peer dependency is therefore limited to 4.8.

## The connection handler runs again

Discarding the handler's output on the target, and undoing its assignments, would have made many
servers work without any guard. But `send(inbox.shift())` would then lose a message, and a closure could
keep an object that the undo had replaced. An explicit flag fails by a repeated greeting instead, which a
developer sees at the first move. With it, the chat servers change by 7 (Socket.IO), 7 (`ws`),
9 (FastAPI) and 15 (Go) lines.

## Acknowledgements

No client event arrives during the pause, so waiting for a client's answer always ends in an abort. Aborting
at once would let one silent client block every move. So the server's pending acknowledgements fail. With
a question every 5 ms to each of two clients, 15 moves failed 139 and completed 2,354, none with a wrong answer.

The protocol has no failure packet for the other direction. A disconnect is the only signal that the stock
client acts on, so that is the result if the server has not answered after 500 ms.

## Pause at 2,000 clients

All figures are from a 32-core machine at load averages of 37 to 173, with the cluster and the clients on it.
Each is the range and median of the longest gap that a client saw in ten moves, in ms.

| server | first version | after the changes below | two later runs, at load 110 or more |
|---|---|---|---|
| `ws` | 27 to 54, 37 | 18 to 32, 28 | 18 to 55, 23; 42 to 194, 61 |
| Socket.IO | 40 to 83, 52 | 26 to 47, 38 | 41 to 115, 53; 53 to 163, 66 |
| FastAPI | 250 to 490, 342 | 285 to 455, 336 | 296 to 963, 406; 358 to 491, 418 |
| FastAPI with `restarts_ahead` | 17 to 52, 33 | 21 to 78, 31 | 15 to 58, 43; 16 to 85, 34 |

The target of 25 ms was not met on the test machine. The first column ran at normal priority and the others at
raised priority, so the columns do not isolate the changes. Timing the steps inside the process does:

- Requests and handshakes are parts, and the target builds their sockets ahead. That was so from the start.
- The Node snapshot took 10 to 45 ms, because its code ran for the first time in the pause. Checking each socket's
  properties while its part is copied warms it up. With flat arrays instead of maps, it takes 3 to 14 ms.
- The activation took 6 to 9 ms for `ws`, and 14 to 25 ms for Socket.IO while that still rejoined every room.

FastAPI is the worst gap: about 0.15 ms for each connection, to route it and resolve its dependencies.
Starting endpoints on their first message would hide members from broadcasts. Starting them ahead gains a
factor of ten, but their first lines then see old state, and a departure during the move runs the
disconnect code on both hosts. Either can give a wrong result, so `restarts_ahead` is a switch that is off.

## Message rate

Each figure is the movable server's rate through a gateway, divided by that of the stock server on a direct
connection just before. There are two sets of three runs, with 120 clients that each keep one message in flight.

| server | rooms of 1 | rooms of 10 |
|---|---|---|
| `ws` | 1.28, 1.30, 1.42; 1.31, 0.94, 2.21 | 5.02, 4.06, 13.86; 2.72, 7.83, 1.05 |
| Socket.IO | 1.14, 1.75, 5.26; 4.89, 1.32, 1.07 | 2.68, 6.51, 5.17; 2.04, 8.61, 3.03 |
| FastAPI | 4.15, 2.03, 3.23 | 1.63, 3.01, 1.39 |
| Go | 2.13, 1.48, 1.75; 1.96, 0.90, 0.99 | 2.49, 4.20, 5.08; 3.35, 3.04, 2.63 |

Every run is above the target of 0.8, but the spread shows the noise. The movable server also uses more
cores: the gateway and the sidecar make its system calls and frame its messages. FastAPI's first set, with
ratios up to 9.9, is omitted as unfair, because only uvicorn compressed its messages then.

## Mistakes

- `ws` binds `emit` in its constructor, so replacing `emit` missed the promise of a connection listener.
- The stock Socket.IO client drops events that share a polling response with the Close packet.
- Rejoining rooms on the target changed the order of their members, and repeated `join-room`.
- One client with an `auth` object nested 100,000 deep overflowed the serializer's stack in every move.
