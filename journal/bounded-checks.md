# Bounded checks of undeclared state in Python and Go

## Problem

The first checks broke programs that followed the manual of 0.2.0. In Python, a table of 50,000 objects was scanned inside the pause,
which aborted the move. A cache refused it, and in a rollout an old revision's cache and lists replaced the new one's. In Go a metric
refused every move, and `--force` then reset all connections, while captured variables, goroutines and timers were lost silently.

## Python: finding a change

Only the last option was built.

| option | verdict |
|---|---|
| Soft-dirty pages, or a forked copy | Reference counts dirty every page. A child's verdict would come after the release. |
| Write barriers | A plain `dict` or `list` has none. |
| Copy large variables ahead as parts | Objects that two variables share would silently become two. |
| **Record each object's references at the start, and compare their identity in C** | Chosen. It runs in slices before the pause, and again inside it up to a fixed cost. |

Beyond that cost, a variable that no function changes counts by its length in the pause. A first change in the milliseconds since the scan is thus lost, and the source
logs it after the release. A changed variable moves up to a second fixed cost. Above it, a cache stays and anything else refuses before the pause.

A name alone does not make a cache disposable, since `session_cache` may be the only copy. So a cache still moves if that is cheap.
It stays if it is large, cannot be rebuilt, has `monotonic` deadlines, or is a memo in a rollout. The first version left every write-only
variable behind, but `counts[name] += 1` then fails on the target, so those count as caches. A lazily loaded table gets its baseline within a second.

## Go

No list of names recognizes every metric, so counters move: an aligned store needs no lock. They do not move after another loss, because
one may index what was lost.

- Go 1.19 has no closure offsets in DWARF. They come from the name of the closure's runtime type, which lists its fields.
- A registry is compared by the connections that it refers to, read from the map's buckets. That names the connections for `--force`.
- The first version found no timers and no connections in maps on Go 1.26. The tests now pass on 1.19 and 1.26.
- Goroutines inherit a profiler label with their stream. Comparing `NumGoroutine` was the first attempt. It missed a lost goroutine,
  because the library's own goroutines started in between.
- Comparing a full checksum with a later sample refused a gauge that went up and down between the two. Only large variables are now read twice.

## What a review found

A name or a type was too little evidence in three places.

| first version | fault | now |
|---|---|---|
| Go wrote every changed number. | `isConnected = 1` or a descriptor arrived without its resource. | Only a number that starts at 0 and is named as a counter moves, and only if the target has each library's pointer and interface that the source has. Any other refuses. |
| Go left names with `cache`, `stats`, `config` or `settings` behind. | `roomCache` and `playerStats` may be the only copy. | They refuse, but for names of derived data. The executable has no evidence that a cache only reads through. |
| Python left a large mapping named as a cache behind, and any `TTLCache`. | A write-back cache was lost, in a rollout at any size. | It must be a memo whose entries no function changes. |

Removing Go's writes was the alternative. Every metric would then refuse moves, or a counter that clients see would be lost.
What remains is a counter that guards an effect outside the process's variables, such as creating a directory on the first request.

`_mutation.py` follows references by name through assignments, calls and returns. The same analysis decides which large variables the pause
compares in full, and which lazily loaded tables are constants. It misses a change that a library makes to its argument. The pause with a constant
table is unaffected, but one that functions may change now costs a full comparison there. That was not timed on an idle machine.

## FastAPI's pause

CPU time of both processes from `Freeze` to the activation, with 2,000 clients and no cluster, in ms. Each figure is the median of seven
moves. The versions of a series ran at once, three times, at a load of 60 to 80 on 32 cores, so only large steps are significant.

| step | first series | second series |
|---|---|---|
| Bounded checks, and cached `list_names` | 135, 118, 140 | |
| No `get_running_loop`, which calls `getpid` | 125, 138, 145 | |
| No comparison for an endpoint that reads only its plain parameters | 98, 102, 102 | |
| No frame objects for libraries | 96, 105, 111 | 87, 78, 99 |
| The position from the outermost frame | | 77, 76, 85 |
| That analysis cached ahead of the pause | | 64, 75, 82 |
| The driver steps a routed endpoint directly | | 66, 70, 83 |

`getpid` was a wrong guess from cProfile. About half of the rest is the endpoints' own start through Starlette, so 25 ms needs `restarts_ahead`.

## Go's rate and pause

CPU time of the Go process for each message, in µs, in three alternating runs at load 65:

| step | µs |
|---|---|
| Before | 14.9, 16.0, 15.3 |
| One lock for all buffered events | 14.5, 14.3, 16.1 |
| The writer yields until no more output comes | 13.8, 12.0, 11.3 |
| Pooled tasks, and no copy of the input | 12.4, 12.7, 11.2 |

In the least disturbed runs on four cores, a message cost 33 µs on the stock server with its clients. Under Splice it cost 24 in the clients, 10
in the gateway, 2.4 in the sidecar and 7.6 in Go. A library that cost nothing would thus reach about 0.9x while all share those cores.

Restarting handlers with `GOMAXPROCS=1` took the CPU time of the pause from 41, 34 and 41 ms to 33, 29 and 28.
Starting their goroutines ahead, with grown stacks, then took its wall time from 20, 26, 27 and 30 ms to 14, 19, 19 and 23, at load 43.
On a cluster at load 26, the medians of five moves fell from 37, 30 and 37 ms to 24, 25 and 25. That was not repeated on an idle machine.
The checks take 1.3 ms of that, and gob 1.6.

## On an idle machine

The functions of `scripts/measure_adapters.py` ran on four cores, alternating, with five moves for each pause and three for the table.

| measurement | f19837d | after, without the goroutines started ahead |
|---|---|---|
| FastAPI's pause, ms | 122, 116, 119 | 65, 61, 71 |
| With the table of 50,000 objects | Aborted three times | 76, 60, 68 |
| Go's pause, ms | 24, 20, 22 | 27, 23, 28 |
| Go's rate in rooms of 1 | 0.59x, 0.70x, 0.70x | 0.57x, 0.67x, 0.71x |

Go's saved CPU time did not raise its ratio, and the search for connections cost more than the single thread saved.

## `--discard-state`

It matched the text of a failure, which includes a failed target's output. The source now reports `is_service_fault`, and a service has `is_hung`.
A map in format version 2 drops the first, so nothing is discarded for a snapshot until control is upgraded.
