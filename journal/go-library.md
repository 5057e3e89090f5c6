# The Go library

## Problem

A snapshot needs an instant at which no service code runs. Python and Node have one between any two
callbacks. Go has none, and its programmers expect to block.

## Concurrency

| option | verdict |
|---|---|
| All handlers on one goroutine | One database call stalls every client. |
| A goroutine for each stream, with the user's locks | Each event costs a goroutine switch, and the snapshot races with background goroutines. |
| **One service lock, which `Await` releases** | Chosen. A handler runs on the goroutine that has read its event. Only if it blocks does a new goroutine take over the socket. |

Background goroutines must take the lock with `Call`, which waits while the service is frozen. So Go needs
no deferred commands.

`ConnServer` builds the usual blocking style on that. A `bufio.Scanner` may hold half a request where
no snapshot can reach it, so `Read` returns only whole requests. State uses gob, because JSON replaces
invalid UTF-8 in strings. Both omit unexported fields silently, so such types are refused at the start.

## Restarting 2,000 handlers

The first version paused for 42 to 89 ms, as long as Socket.IO. The suspect was gob, but encoding and decoding
took about 4 ms each. The time went into new memory for stacks and read buffers. These are 12 activations
for each version, in three alternating rounds, on a machine at load 50:

| version | activation |
|---|---|
| First | 37 to 46 ms |
| No garbage collection during the activation | 21 to 31 ms |
| **Also 16 KiB for each connection touched and freed ahead of the pause** | 9 to 13 ms |

On a cluster at load 118 to 173, the median gap that a client saw fell from 118, 90 and 86 ms to
56, 52 and 59 ms in alternating runs. That misses the target of 25 ms. `GOMAXPROCS=1` gave 82, 43 and
69 ms, so those runs show no cost of contention for the service lock.

## A failure in the example

The first run of 100 moves failed because a new member got another's line before its own "joined". The
example joined and announced under two separate locks, in its stock version too. It now holds one.
