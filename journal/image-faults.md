# Faults in the move of a process image

**Problem.** A tester had killed, paused and cut off nodes at random times of 108 moves. No client got a wrong answer, but in four cases a
target's failure lost the state. After the release that is a stated limit. Nobody had shown that they came after it.

## Holding an image at a step

The fault matrix holds a move at a breakpoint in the service's code, and an unmodified server has none.

| option | assessment |
|---|---|
| Faults at random times | The pause is a fiftieth of a move, and `Staged` is in flight for microseconds. |
| Breakpoints in the sidecar | The shipped binary would carry test code on its most delicate path. |
| A delay of 200 ms on the target's link | Each step is long, but a loaded machine can still miss it. |
| **Run the two sidecars in turns of 10 ms** | Chosen. Neither can pass a step that needs the other's answer, and their logs show the step. |

## What the cells found

Two losses came before the release. Both cells failed before their cures, beside two others that passed.

| cell | cause | cure |
|---|---|---|
| The target is killed while its `Staged` is unread. | The source released on that record, although the end of the channel was right behind it. Services of the SDK had this too. | It reads once more before the release. |
| The staged skeleton is killed, as the OOM killer would do. | Only its tracer can reap a traced process, and the tracer was waiting for the activation. So the sidecar never learnt of it. | The tracer checks the skeleton before it stages, and then every millisecond. The sidecar exits, and the first cure applies. |

Then 289 of 291 cells passed. The other two were mistakes of the new test:

- It took the target's zombie for a closed socket. The main thread becomes one before the last thread closes the descriptors,
  which would explain the one release. The cell passes since it waits for the close.
- It expected no loss if the target stops receiving at the freeze. But its socket already had the checkpoint, so it staged, and the log
  showed the release 8 s before the takeover.

## The window that remains

In 45 further moves, the target was killed at a random time within 30 ms of the pause's start. The debug build ran at a load of 100 on 32 cores.

| outcome | moves |
|---|---|
| No release, and the state was kept | 19 |
| Lost: the release was logged before the kill | 22 |
| Lost: it was logged 0.1 to 5.1 ms after the kill | 4 |

The last row is the time that the news of the death needs to reach the source. A cut or paused target is silent, so for it the window lasts until
the source reads `Staged`.

## Why the source does not take the service back

The source could keep its stopped process, and continue it under a new epoch if the target has never served. That needs a proof, because an
active target can answer a client or write to a database at once. Take two runs in which the source has sent `Release`:

1. The target's host fails just before the message arrives.
2. It arrives, the program writes to a database through a direct connection, and the host fails before any other packet has left.

The source, the gateways and control have received the same in both. Continuing the source is right in the first, and repeats the write or
contradicts it in the second. If the target must first have an acknowledgement confirmed, the same two runs exist around that confirmation. So
for the loss of a host, or a cut, no protocol has such a proof. Epochs do not help: they fence later actions, and undo none.

A proof exists only if a witness survives: the target's agent after the death of just the process, or a target that can still send. It would
save the last row of the table, and the targets that only receive nothing. That was not built:

- It moves the first moment at which a kill loses the state by the flight of one message. The same kill 5 ms later, and at any time until the
  next move, is the crash of a holder without a replica. The 22 losses of the second row show that.
- A release would no longer be final. Gateways and control act on any evidence of it, including those of release 0.4.0, and the source's
  temporary files are deleted at it.

A service of an SDK has the same limit, because both use the same handover: see [its analysis](bugs/unreplicated-target-death.md).
Only a replica removes it, and an image has none.

The two cells in which the target stops receiving at the freeze are of the second kind, since it stages from what its socket already has. So
the test does not excuse a loss by the cell alone. While the source is healthy, it also requires the source's log to show the release to that target.
