# ASGI and Go: process images for moves, and a contract for rollouts

## Problem

Release 0.4.0 tried to find a program's undeclared state from inside its runtime: Python's bytecode, syntax trees and frames, and Go's DWARF,
timer heap and goroutine dumps. Thirteen known issues came from that, and each repair had made the next
([the attempts](go-and-asgi-open-losses.md)). A process image needs no guess, but cannot carry connections to new code.

## What changed

| | deleted | added | adapter's lines now |
|---|---|---|---|
| Python library | 6,637 | 670 | 1,468 |
| Go library | 4,105 | 493 | 758, and the encoder of values |
| Tests and their programs | 5,194 | 1,369 | |

Eleven of the 13 known-issue scripts passed unchanged, with every move completed. The other two assumed the old behaviour. One expected a
refusal. The other expected a forced move to free a mutex whose holder sleeps for an hour; that holder now keeps sleeping, and keeps it.

## Pause

The chat examples with 2,000 clients, in release builds. Each cell is the median and range of the longest gap that a client saw in 12 moves,
in ms. The variants alternated in three rounds, on 32 cores with a load average of about 60.

| | 0.4.0 | process image | declared transfer |
|---|---|---|---|
| FastAPI | 160 (124–179) | 30 (21–53) | **300** (214–352) |
| FastAPI with `restarts_ahead` | 95 (76–154) | | 22 (12–35) |
| Go | 76 (34–97) | 23 (12–37) | 82 (53–107) |

A default FastAPI rollout is 1.9 times as slow as before. 0.4.0 routed each connection ahead of the pause, by replacing the endpoint inside
FastAPI's route once it had judged that no code of the application preceded it. That was a guess about the program too, and rollouts are rarer
than moves, so it went. `restarts_ahead` is the explicit form. Go lost its pool of prestarted goroutines and its prefaulted heap, which cost
nothing that this run could resolve.

Messages per second with 40 clients, in three runs: Go had 36,600, 37,100 and 32,400, and now has 28,300, 34,200 and 31,100. Its socket is now
TCP, and `Read` takes the lock for each request. FastAPI's runs varied by a factor of two in both releases, so they show nothing.

## When is a handler running?

An endpoint outside `receive` is running. One that only sends never gets there, and without its frames it looks like one that is still logging in.

| option | verdict |
|---|---|
| Count it as idle after 500 ms, and repeat any `GET` of that age | 0.4.0's rule, behind its checks. Alone it splits a slow login. |
| Gate every task through a task factory | The startup needs some tasks, and telling which was one of the heuristics. |
| A `with` block in which a restart is allowed | It cannot wait at its end, so a loop would run on a target or after the snapshot. |
| **`await asgi.wait_restartable(x)`** | Chosen. It serves endpoints that only send, long polls, queue workers and the lifespan's loops. |

The first version let any task's wait release its connection or request. A handler that had started a background loop then counted as idle in
the middle of its work. Now only the receiving task does that, or any task of a `GET`, which middleware may run elsewhere.

Go has no cheap way to tell that other goroutines are idle. A quiet period would be one more guess, so a handler that passes work on calls `conn.Hold`.

## When do handlers restart?

| option | verdict |
|---|---|
| After the activation | No limit on their number, but a revision that fails on a recovered connection closes every client. |
| For 300 ms before it, and the rest after | 0.4.0. The late ones could fail or miss broadcasts. |
| **All before it, within the freeze timeout** | Chosen. A broken revision is refused, and the old one keeps its clients. |

The price is a limit of about 5,000 FastAPI clients at the default timeout without `restarts_ahead`. A Go hub must also start in `main`.
Go's handlers restarted in the order of their logins, which came from the call stacks of their reads. It is now the order of the opens.

## Faults found on the way

- A client that pipelined four requests of 1.5 s refused Go rollouts. One `Read` had returned all four, so they were one handler of 6 s.
  `Read` now returns one request, and the unread ones travel in the snapshot.
- That made the test kit's two instances stop at different requests. A rollout now gives the handlers up to 1 s to work off their input first.
- `HandleFreeze` was documented as the place to lock the program's mutex, but ran under the service lock before the handlers were idle. A handler
  that held the mutex and called `Write` would deadlock with it. It now runs after them.
- In namespaces the sidecar's socket is TCP, and an exit with unread input discards queued output. `finish_service` now waits until the
  socket's queue is empty. A test on a cluster passed without that wait, because the sidecar reads at once. One with a slow reader fails without it.

## Snapshots of release 0.4.0

They list the variables that have changed, but only the deleted code could tell a rebuilt list of connections from lost data. Accepting them all
would lose data silently at the first evacuation after a library upgrade. So a program without the option refuses such a snapshot, and names the variables.
