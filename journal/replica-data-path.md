# The data path of replicas

## Problem

A host's death cost its services their state and their clients. A replica can continue both only if
no client has seen anything that the replica lacks. A model of the protocol gave a counterexample for
each of seven rules. In the worst, a holder revealed a new tunnel's id before its checkpoint, the
replica issued that id again, and one client received another's bytes.

## The gate

| option | result |
|---|---|
| Hold log positions: a link writes frames and acknowledgements only up to the committed ones | An earlier prototype did this. It changes the tunnel's writer on the hot path, and needs a rule for each message. It missed the tunnel id. |
| Hold bytes: at each checkpoint, encode every link's output and queue it until the acknowledgement | Chosen. It covers every message, present and future, and costs one more copy. The tunnel does not know of it. |

Held bytes include the answers to pings, so a holder that waited for a quorum would lose its links
after 6 s, and its tunnels after 60 s. It therefore sends `Acknowledge(0)`, which reveals nothing, while it is blocked.

Gateways needed no change: a promotion is a route with a higher epoch. A gateway's `Attach` can reach
the replica before control's view does. The replica takes it as evidence, discards the frames behind
it while it restores, and asks for them again with the existing `Resend`.

## The checkpoint

The prototype's holder used 2.5 times its CPU time with a move's whole records every 2 ms, and 1.1 times
with changes only. `ChangeMap` has no `DerefMut`, so every mutable access marks its key.

The plan was to store each entry as bytes. The replica instead decodes into the holder's own types,
and at promotion calls the encoders of a move on them. That was less code, keeps a broadcast's backlog shared,
and replicates any new field of a stream. The service's parts and snapshot stay bytes.

Three things were wrong at first:

- An incomplete WebSocket message or request body was part of its stream's entry, so one slow 1 MiB
  upload would have made each checkpoint that large, and the interval 40 ms. Only new bytes are sent now.
  Unread input and a client's event queue are still sent whole when they change.
- The checkpoint preceded `handle_turn_end`. The benchmark's service marks its parts there, and so
  failed over with stale state. Moves had the same fault, hidden by that service's `poll_freeze`.
- Checkpoints only for output would lose state that timers or other threads change. One follows after 100 ms.

Heartbeats have a connection and a thread of their own. Sharing the checkpoints' socket was not built: it needs a
lock, and a blocked event loop cannot report that the socket is writable again.

## Figures

`experiments/replica_cost.py`: one service, 2,000 connections, four gateways, loopback, three runs. An idle
32-core virtual machine at `5e54b4a`, alternating with 0.2.0.

| case | holder, % of a core | replica | probe p99, ms |
|---|---|---|---|
| chat, 0.2.0 | 8.3 to 8.5 | | 4.5 to 4.7 |
| chat | 7.9 to 8.6 | | 4.4 to 4.7 |
| chat with a replica | 13.4 to 14.8 | 4.4 to 4.8 | 4.5 to 4.8 |
| game, 0.2.0 | 69 to 73 | | 3.3 to 3.4 |
| game | 75, 75, and 19 in a paced run | | 3.2, 3.3 and 7.6 |
| game with a replica | 42 to 45 | 15 to 16 | 6.4 |
| four idle clients, a timer every 40 ms | 0.73 to 0.80 | 0.39 to 0.42 | |

With six such chat services, three host crashes in a run stalled clients for 326 to 330 ms at p99, and
lost nothing. A paused holder of the ledger was replaced in 275 to 307 ms, and protected again 67 to 87 ms later.

While output waits, the loop sleeps until the next checkpoint, because any input would wait for it too. That batching is why
a replica lowers the CPU time of the game. The chat's baseline was already paced at 3 ms, so its 1.7 times misses the target of 1.25.
Three ways to combine the two sleeps ran on a machine with a load average of 16 to 120, so they are noisy:

| checkpoints of a paced loop | holder with a replica, % of a core | probe p99, ms | without a replica, paced |
|---|---|---|---|
| Every 2 ms | 18.2 to 21.6 | 11.3 to 12.2 | 10.4 to 13.9%, 10.5 to 11.3 ms |
| One pacing interval after the acknowledgement, six runs | 14.9 to 19.8 | 9.8 to 16.0 | 10.0 to 13.9%, 8.0 to 11.3 ms |
| One pacing interval after the last checkpoint, chosen | 15.0 in its one paced run | 11.1 | 11.3%, 10.2 ms |

The second adds the round trip to each interval. With neither loop paced, the third used 19.1% against
17.5%, and added 2.3 ms at p99, in one pair of runs. It was not measured on an idle machine.

## Timeouts under congestion

Fixed timeouts of 200 and 300 ms held on 106 machines with 400 services: 17 failovers, all real. With 4,000 services on a congested
network, where round trips rose to seconds, they gave over 24,000 drops and 1,187 failovers for 20 real losses. Each rebuild added traffic.

| change | why |
|---|---|
| The timeout is four times the peak delay, from 200 ms to 3 s, with a half-life of 60 s. The pair shares its peaks. | Heartbeats and acknowledgements sample the path at no cost. |
| An expiry raises it to 300 ms, and then doubles it. | The delay that exceeds the timeout is never measured. The first step keeps a second real failure under 500 ms. |
| A promoted replica inherits the peak and counts its own request. | The first version did not. In the simulator an idle service then failed over at nearly every spike, because each new holder started at 200 ms. |
| The first checkpoint gets 1 s more, and an idle pair 3 s more. | 3,448 of the drops came while syncing. |
| Control waits 1 s, not 100 ms, for a holder that its replica still hears. | 515 failovers came from a late answer. A holder that receives nothing stops sending over TCP, so its replica asks anyway. |

Repeated real failures of one service look like false alarms, so its third within a minute stalls for about 0.7 s. With a failure or a
pause every 3 s on a busy machine, stalls grew to over 2 s within 20 s. Withdrawing a request
when the peer answers before the commit was not built: it covers only one round trip to control. The simulator stalls a
pair twelve times for up to 1 s, and allows five replacements. These changes have not run on the congested fleet.

## Checks

The simulator's service is random, so a replica's replay differs from the holder's run. Its state counts its steps. At a promotion
the checker undoes the later steps, and fails if a client has seen one. Each invariant has a seeded bug. One
escaped at first: a frame that grows after its checkpoint matters only in a tunnel without a link, so the simulator
now detaches tunnels before a failure.

Two of about 7,000 seeds cut off every host for 20 s. Control then promoted a replica that was as silent as the holder, which
loses the state if only the holder returns. It now waits, and the simulator has that outage as a scenario.

## The holder's CPU time

Chat on 8 vCPUs, three alternating runs (two for the last row), in % of a core. The profile is flat but for wake-ups, which take a third.
No attempt was kept: `experiments/replica-holder-cpu.patch` has them.

| case | quiet, but noisy | beside twelve busy loops | probe p50 there, ms |
|---|---|---|---|
| No replica | 11.8 to 17.2 | 4.5 to 5.6 | 2.8 to 3.2 |
| A replica | 11.0 to 18.9 | 9.5 to 11.7 | 2.7 to 2.8 |
| Preallocated buffers | 13.8 to 21.8 | 8.9 to 10.0 | 2.8 to 2.9 |
| Checkpoints 4 ms apart | 9.1 to 13.9 | 7.4 to 8.9 | 3.7 to 3.8 |
| A sleep of 2 ms before reading the acknowledgement | 10.5, 11.7 | 8.5, 8.8 | 4.7 |

The game without a replica used 37.5, 37.3 and 18.3%, and 0.2.0 26.1, 27.7 and 20.6%. In the first two pairs its probes' p50 was 0.6 and 1.0 ms
against 1.6 and 1.8, so the loops were probably paced differently. The third pair was invalid.
