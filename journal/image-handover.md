# A process image through the existing handover

**The baseline for images** is `b4f78146`, "Test moves of unmodified servers on a cluster". It is the first commit on which Redis,
nginx, uvicorn, `ws`, Socket.IO and Prometheus all move with their clients. `1dd1d7c5`, "Capture and restore process images on x86-64",
made the first move, but refused any server with a file or a socket pair.

**Problem.** The engine produces a stream of records, and needs to know when the target has applied a round. The handover carries keyed
parts and one snapshot, and gateways must not change.

## The image is parts, and the relays are the snapshot

Every record is a part with the same key, so no record kind was added. A target of 0.4.0 rejects the first part, and the source continues.

| need | option | result |
|---|---|---|
| The end of a round | Start the next round at once. | Not kept. Small rounds end while the target still builds thousands of sockets, and that work would fall into the pause. |
| | A new acknowledgement in the SDK | Written, then dropped. |
| | **`repeat_prepare_before_pause` after each round** | It already polls the service again once the target has caught up. |
| Backpressure | Stop taking records above 512 KiB of backlog, and let `poll_restore` wait for the engine. | The engine's queue then blocks its thread. |

## Queues

The prototype read a connection's unread input out of the server's socket, and had to put it back after an abort. Now the engine only peeks
at all four queues, so an abort has nothing to undo. Two kinds of connection cannot be peeked at, and become the relay's own state on both
outcomes: one that the server has not accepted connects again, and one that it has closed keeps its last output.

The target registers its sockets while the source still runs. Their edge-triggered events are lost until the activation, so one `poll` call
over all of them then finds the few with work, in place of a `read` on each.

## Direct connections

A connection from the host cannot move. Refusing whenever one is open would make a server that calls an API per request unmovable, and
holding new ones for the whole copy would stall its clients. So a move first waits up to 2 s for the connections that are older than
itself. Only then does it hold new SYNs, for at most 500 ms while the rest end.

A DNS query counts as a connection until it is answered, because losing its answer costs a resolver's 5 s timeout. A UDP socket that a
peer has answered counts too, while it is open: a tester showed that such a session otherwise ends silently. One that only sends does not.

## The build stays

An ordinary move deploys a pending revision on the side, and checks the target's program files. For an image both are wrong: control would
record a program that does not run, or block an evacuation because of a file that is never executed. Comparing the commands in the sidecar was
the first idea, but it misses a changed environment or file, and would refuse every plain move after `service update`. The holder therefore
reports `MovesAsImage`, and control keeps its build. The comparison remains for standbys, whose command control does not know.

## A target starts nothing

In 0.4.0 each instance started its server before it joined. An image's target must not, so it starts one only if it is activated without
an image. A standby learns its role only when it joins, so it waits too. Such a start does not block the event loop, and clients wait for it.

## Measurements

Redis on one machine, release build, through a gateway on plain TCP, with one client that sends every millisecond. Other builds kept the
32 cores at a load of 100 to 170, so these are upper bounds. The pause is the source's own figure.

| Redis | load about 110 | load about 170 |
|---|---|---|
| 1 connection, 4 MB | 3.9 to 7.1 ms, 9 moves | 8 to 30 ms, 9 moves |
| 2,002 connections, 300 MB | 22 to 41 ms, 8 moves | 35 to 112 ms, 9 moves |

The goal of 15 ms at 2,000 connections is not shown yet, and nobody has measured an idle machine.

A download ran at 289 to 318 MiB/s with the namespace's buffers capped at 512 KiB, 289 to 337 with 4 MiB, and 288 to 325 without
namespaces, in three alternating runs. So the cap stayed: each slow client's buffers are part of the pause.

## Two bugs that only repetition showed

- **Output grew with each move.** The relay took all of a stalled client's queued output, so the server found empty
  buffers and filled them again. The target now writes it back through the server's socket, and a first test of that passed by luck: the
  new connection still has room afterwards, 60 to 600 KB per move. Fixed buffer sizes changed nothing. With them, reading 8 KiB at a time
  to make room left about 145 KB. Room opens in units of a 64 KiB segment, so no refill ends exactly full: the server used the remainder,
  and the next refill was that much too large. The cure is hysteresis. The namespace's `tcp_notsent_lowat` stops the server at 128 KiB of unsent
  output, and a refill lifts both that limit and `SO_SNDBUF` while it writes. Whatever the server could queue then fits again. Twenty
  moves added 1,226,012 bytes before, and 30,072 now.
- **An empty request was reset,** 17 times in 41,000 connections and 109 moves. Timers move with their keys, but relays get new keys, so a stale
  timer could queue a relay's handshake check twice. After the first check both ends had finished, and the second found no peer address.
  Requests with content hid it: 2 in 19,000. The check is now idempotent, and 57,000 connections and 142 moves had no reset.
