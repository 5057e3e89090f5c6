# Variables and feeds under the Node adapters

## Problem

State in closures and modules, and feeds other than Redis, were lost with nobody disconnected. Of 14 new programs in the
style of the manuals, 12 gave a wrong transcript after a move. Socket.IO's chat passed only because both its variables
reset together, and a `BLPOP` loop because no job fell in the move.

## Variables

| option | verdict |
|---|---|
| Move them | V8 sets a variable only in a paused call frame. |
| Rewrite modules as they load | The main module is compiled before the adapter's import runs. |
| Refuse any reassigned variable | It refuses registries that the connection listener rebuilds, and misses `const id = randomUUID()`. |
| **Compare digests after the target's connection listeners** | Chosen. The inspector's `[[Scopes]]` gives a copy of each scope. |

One heap scan at the start finds the scopes of all modules, in about 110 ms. A module variable counts only if it has changed since,
so a process's id or configuration may differ. A closure takes 60 to 110 µs to read in a batch, and 230 µs alone. The source reads ahead of
the pause, and again in it only if the scope has a reassigned name. The target reads only connections that have variables. Sampling would
bound that cost, but miss one client's difference. One captured constant on each of 2,000 connections gave a pause of 415 ms (one run of five moves). So about 5,000 need a longer freeze timeout or `localVariables`.

A trial of 32 small servers, on `pg`, `postgres`, NATS, tRPC, Express and others, corrected the first version:

- Scopes omit `this`, so class-based servers were missed. Instances now come from the heap. For a class with an instance for each
  connection, that is a full collection in the pause, on both sides.
- No suspended `async` function can be read. The declarations before a `for await` loop are found in its text.
- Generators, `globalThis` and fields of a server's object were missed.
- `zod`, `postgres` and `p-queue` refused wrongly, for lazy getters, a function's properties and private counters.

A `prom-client` counter or an LRU cache refuses, because it does reset. A NATS client that requests and then publishes
was refused as an unfinished query, which is wrong and remains.

Of ten servers that follow the docs of 0.2.0, five failed at least one of two moves on a busy machine.

| server | result |
|---|---|
| A module's cache | Refused. |
| A captured `const recovered = isRecovered(socket)` | Refused. That declaration is now skipped, but a destructured one is not. |
| A heartbeat's flag in a closure | Refused once. |
| A constant table of 500,000 records, which each pause digests | Exceeded the freeze timeout twice, with a cause that names no variable. |
| One captured constant on each of 5,000 connections | Exceeded the freeze timeout once, and paused for 707 ms once. |

The differential tests also passed once each on Node 22 and 24.

## Feeds

No one sign finds all, so there are three: the application's listener on a foreign emitter, output that a socket's read causes with no
request behind it, and the subscribing command of Redis, Postgres or NATS. Another broker's callback is unseen until its first output.
A worker that only answers requests is refused too. A queue's consumer also runs in the target of a refused move, and can take jobs there.

## Timers of packages

Searching the callback's closure for a function of the application missed `node-cron`, `node-schedule` and RxJS. Now a timer
beneath a call of the application counts, unless its closure leads to a socket, or it has `unref` and leads to no such function.

## Published examples, and HTTP sessions

About 20 programs from the manuals of Socket.IO, `ws`, Fastify, Yjs and FastAPI went through about 450 moves, with 4 or 20 clients.
None lost, repeated or reordered a message. Sessions were lost silently in two ways:

| loss | cause | remedy |
|---|---|---|
| Every session of the default `MemoryStore` | Only a package's closure refers to it. | The move is refused. |
| An unsaved change of `request.session` or `request.user` | The target's middlewares load them again. | The source's fields are applied after the middlewares. |

Comparing the fields and refusing would be wrong: a socket's copy of a session is stale as soon as another request changes the stored one,
and it would refuse every move. Writing into any package's instance could corrupt a pool or a document, so only `session` and the application's
own classes get fields. Changes of private fields, of instances inside a `Map` or `Set`, and of other packages' instances on a request are still lost.
A session with fields refuses the move if the replay gives it another id, as when the handshake itself created it.
An empty one gets its id back.

Counting the requests that refer to an object does not recognize a shared one if there is a single client. The source's configuration then replaced the target's,
and a lazy database client became `isOpen` without a connection. So the first 65,536 objects that module variables reach at the start get no fields.
Only sessions and arrays lose the fields that the source lacks, because a new revision of a class may add some. A frozen instance keeps the target's fields.
