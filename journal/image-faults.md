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

The last row is the time that the news of the death needs to reach the source. No protocol closes that window: a
further acknowledgement only moves it. A cut or paused target is silent, so for it the window lasts until the source reads `Staged`.
Surviving such a loss needs a source that stays restorable until the target's first output, or a replica.
