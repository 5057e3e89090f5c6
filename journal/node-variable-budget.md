# Bounding the Node adapters' variable checks

## Problem

The [comparison of variables](node-variables.md) broke programs that followed the docs of 0.2.0. A cache or a heartbeat's flag refused
the move, and `--force` then closed every client. The pause digested all module variables and read every connection's closure,
so a table of 500,000 records or a constant on 5,000 connections exceeded the freeze timeout.

## Which differences refuse

The first three options were rejected by reasoning, and not built.

| option | verdict |
|---|---|
| Move the variables | V8 sets one only in a paused frame of its scope, and the function then runs. A large cache would also be copied in the pause. |
| Only log | Socket.IO's chat example would count its users wrongly, with nobody disconnected. |
| Refuse unless listed in `localVariables` | That was the fault. |
| **Recognize caches, metrics and heartbeats from the source text** | Chosen. Their loss is logged. Anything else refuses. |

This is a heuristic over regular expressions, since the library has no parser. It errs in both directions: a history named
`messageCache` starts anew with only a log line, and an unnamed cache that is filled in two places refuses.
Of 23 small servers written after the first version, it got 11 wrong. Nine refused needlessly, among them `lru-cache`, whose class name is
minified, and the default import of `prom-client`. Two moved and lost state: `if (!nick) nick = data.toString()` passed as lazy
initialization, and a first-come registry as a cache. A stored value must now depend only on its key and on the module's constants.
The rules were fitted to those servers, so their result says little about others.

## The pause

The source scans before the pause in slices of 1 ms. The target cannot, because its connection listeners run only in the restore.

| data | in the pause | can be missed |
|---|---|---|
| A module variable of up to 256 values | Compared. | |
| A larger one that has changed | Compared up to 4,096 values in all. Beyond that, 8 entries and a minimum size. | An entry outside the sample, which is logged. |
| A larger one that had not changed at the scan | Not read. | A first change after the scan. |
| A collection of over 4,096 entries at the start | Not read. If the scan finds a change, the move is refused. | The same. A connection listener's own change refuses needlessly. |
| Captured variables | Compared for 8 chosen connections, and 8 with input since the scan. | A connection outside the sample, which is logged. |
| `this` of a listener | Not read. A field that the listener's text changes refuses. | A change through another name. |

A random sample would miss the one client whose counter has changed. So the sample covers, for each path, the most frequent value
and another one. It fails where all values differ anyway, as for a name that one client has reassigned.

A forced move must find every blocking connection. If its sample has lost a variable, the target compares the other connections
after the activation, each before its first message at the latest. For a module's variable, a digest has one sum for each
connection that an entry refers to. A global counter refers to none, so it closes none.

## Mistakes

- Scanning read each listener of each connection, which took 1 s of CPU time for 2,000. A function that captures only its socket is now read once.
- A table's scan remembered every record. Its 100 MB of garbage gave gaps of 61 to 107 ms, against 12 to 26 in 0.2.0.
- A module's scope was read once for each closure of a factory in it.

## Deoptimization

`--trace-deopt` showed why [rehearsing](node-pause.md) had gained so little: V8 discarded the rehearsed code in the first microseconds of the
restore. The rehearsal had used another emitter, one event name and another type of asynchronous resource. It now uses the
server and the source's event names, and the current owner is a variable instead of a property of the resource. Giving a `ws` socket its
property names ahead of the pause showed no gain, and made its part change without notice, so it was removed.

## Result

The functions of `scripts/measure_adapters.py` ran on machines with 4 vCPUs, which also had the clients and a cluster of f19837d. They were slower
than those of earlier entries. The versions alternated. Each figure is the longest gap that a client saw, in ms, as the median of seven moves in
the first two rows, and of three in the others.

| server, with 2,000 clients | 0.2.0 | f19837d | dd25f01 |
|---|---|---|---|
| `ws` | 22, 24, 26 | 32, 41, 33 | 33, 38, 32 |
| Socket.IO | 43, 33, 41 | 52, 54, 49 | 45, 42, 27 |
| `ws` with a captured constant | 28, 27, 24 | 534, 576, 542 | 50, 48, 54 |
| The same with 5,000 clients | 65, 56, 39 | | 111, 87, 84 |
| `ws` with a table of 500,000 records | 25, 22, 29 | | 41, 45, 46 |
| `ws` with a heartbeat timer for each connection | 33, 45, 35 | | 78, 101, 93 |

An earlier series, before the changes to tables and timers, gave `ws` 48, 38 and 36 against 75, 47 and 56 for f19837d, and Socket.IO 46, 57 and 34
against 63, 65 and 57. So Socket.IO has gained in both, and `ws` in one. Both miss 25 ms here, as 0.2.0 mostly does.
Timers cost the most: each is matched, suspended and resumed in the pause, in code that runs for the first time. The table
also delays a process's start by about 3 s, and a move's pause by a scan of 2 s.

The message rate in rooms of 1 was 1.01x, 1.05x and 0.92x of the stock server's for `ws`, and 1.28x, 1.41x and 1.15x for Socket.IO.

## Review

Seven servers written in the review lost state that their clients saw, with no refusal. Each is now a differential test.

| state | why it passed | change |
|---|---|---|
| A history named `messageCache`, as a variable, a field or a `Map` of rooms; votes named `metrics` | The name was sufficient. | A name only loosens the rules of use: a cache needs a write that refills it, and a metric may be read by HTTP responses. |
| A score that `resetPong` sets | It resembled a Pong listener. | A heartbeat flag must precede a close, and be in no output. |
| A board of 100 by 100 cells | It was too large for the pause, and the target's empty board had the minimum size. | A change of a value that was large at the start refuses if it cannot be compared. |
| A Fastify decorator | Only assigned and own fields of a server's object were read. | Also changed and inherited ones. |

An unchanged large variable now gets what remains of the pause's 4,096 values, which finds a first change after the scan.
Beyond that budget it is still missed. The cost of this was not measured.

A forced move that lost a global counter had closed nobody, so a connected client saw it go backwards. A lost variable that is
attributed to no connection now closes all, as omitted `state` does, unless only logs and HTTP responses read it. One that is
attributed to some connections closes only those, even if another part of it is lost too.
