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
