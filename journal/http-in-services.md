# HTTP requests in services

## Problem

In release 0.1.0 the sidecar accepted every upgrade, so a Python or TypeScript service could refuse a
client only after status 101. Rust could refuse, but only synchronously and without headers, and no
language saw a request body. Socket.IO's stock client starts with long polls and POSTs, so it could
not connect to a movable service at all.

## Where HTTP is parsed

These were compared by reasoning, and only the last was built.

| option | why not |
|---|---|
| Pass raw bytes to each language's HTTP server | Their parser state cannot be serialized, so a move would wait for every slow upload. |
| The gateway sends parsed requests in new link frames | It changes the link format, does not work behind a 0.1.0 gateway, and buffers bodies in the one process that all services share. |
| The SDK parses, with the gateway's own body decoder (`splice-http`) | Chosen. The two cannot disagree on where a request ends, and a test moves the service after every byte of an upload. |

A body arrives whole, like a WebSocket message. Body events in parts would make every service keep
partial bodies in its snapshot. The price is a size limit, 1 MiB by default, which covers Socket.IO's
default of 1,000,000 bytes. When incomplete requests exceed their budget, 0.1.0 refused the newest
one. With bodies, 32 stalled uploads would then exclude everyone, so the largest are refused instead.

The client's FIN ends an unanswered request. A client that abandons a long poll sends nothing else,
and a grace period would let the service hand messages to a dead poll. The price is that a client
which half-closes after its request gets no deferred answer.

## Long polls

A snapshot waits for started handlers, so `await next_message()` in a handler would abort every move.

| option | result |
|---|---|
| Answer through the context by stream id | Built. The id is state, and the request moves like a stream. A returned response cannot express that, so returning one is an error. |
| Restart every unfinished GET handler on the target | Rejected. A handler that has consumed a one-time token, or counted the request, would silently do so twice. |
| Restart only inside an explicit `wait_restartable` | Built, for frameworks whose endpoints are coroutines. |

A wait that ends during the freeze continues at once if the snapshot has not begun. Suspending it like
a queued event would lose a message that `queue.get()` had already removed from the state.

## Compatibility

The handlers are not called `handle_request` or `handle_upgrade`, because a 0.1.0 program may well have
methods with those names. A service that has them asks for protocol version 2 as its lowest. Otherwise
an old sidecar would accept every client without calling its authentication.

## Work that closed streams leave

Each request is a stream, so churn matters more now. A closed stream's events can wait behind an
asynchronous handler while it counts against no connection limit, and each snapshot carries them.

- A global limit would let one client lock all new clients out, so the limit is per IP address.
- Charging every close until its `Pong` would refuse a proxy whose clients all leave at once. So a
  stream is charged only once a later `Pong` has passed its own, which a synchronous service never does.
- Moved events were stored as a JSON array of numbers, up to four times their size. They are now bytes.
- The queues of a closed QUIC connection were drained inside the pause. Its close now counts as a queued
  event, and moves with them.

## Node's buffer pools

Node 20 marks each pool as untransferable but has no call that reports the mark, so the library knew
only the newest pool and sent an older one whole. `structuredClone` skips a marked buffer in its transfer
list, and rejects any other that is listed twice before it detaches anything. That probe identifies
every pool. Its result is cached, and only buffers of the pool's size need it.
