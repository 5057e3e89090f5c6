# Moves after a gateway's loss

## Problem

`production-gateway-loss.toml` kills four of 16 gateways in the first of two storms. The survivors' stall should stay within 1.5x of
`production.toml`, and was 71, 151 and 1,671 ms against about 30. We assumed that the 25,000 reconnecting clients delayed them.

That was wrong. `experiments/storm_timeline.py` prints the probes' lateness in each second. Both files ran alternately with affinity, on an idle
32-core machine. Every run was valid and passed every gate. The vCPUs waited for their host for 62 s in the first pair, and for 3 s or less in the others.

| stall p99, ms | chat | games |
|---|---|---|
| Clean | 44, 24, 22 | 118, 30, 25 |
| With the loss | 46, 41, 34 | 183, 168, 156 |

In the storm with the crash and the reconnects, no probe's p99 exceeded 38 ms. The peak of 101 to 147 ms came 16 s after the first move in every run, when the largest game
moved again. Stationary services did not share it.

## Cause

An instance keeps a dead gateway's tunnel for 60 s, and its service keeps sending to those clients. The tunnel's log of unacknowledged frames grows to 8 MiB.
Backlogs were copied ahead of a move's pause, but logs inside it. With only the four games and two of eight gateways killed, the longest pause
went from 5 ms in the first round to 90 ms in the second.

## Options

| option | result |
|---|---|
| Drop the tunnel sooner | Not built. A gateway that was only paused or cut off would lose its clients. |
| Drop datagrams for a tunnel without a link | Not built. It does nothing for streams, or for a machine that vanishes without a reset. |
| Stop the log early, so that output goes to the backlogs | Not built. A small broadcast is copied for each recipient there, so a long pause would reset clients that survive it today. |
| Copy long logs ahead, in the rounds of the backlogs | Chosen. That pause fell from 90 to 16 ms, in one run each on a busy machine. |

A 0.2.0 target fails on an unknown record, so the source sends `Logs` only if the key of `Synced` allows it. The checkpoint's format is unchanged otherwise.
A missing copy would corrupt a tunnel silently, so a checkpoint that omits frames ends with the sum of the logs' ends, which the target verifies.

The target also copied each small backlog buffer again inside the pause, although it had arrived ahead. It now shares it.

## Results

The same runs with copied logs. Every run was valid and passed every gate. The vCPUs waited for their host for 12, 4 and 10 s.

| stall p99, ms | chat | games |
|---|---|---|
| Clean | 48, 58, 34 | 75, 94, 86 |
| With the loss | 40, 67, 33 | 87, 78, 61 |

The ratios of the worse entries are 1.16, 0.83 and 0.71, against 1.55, 5.6 and 6.2 before. The peak at 16 s fell to 24, 41 and 44 ms.

**The clean storms were three times as long as the two quiet ones above, which favours that ratio.** Against those, the loss would be 2x to 3x. We attribute it to the host:
before the first move, stationary probes were already 23 to 35 ms late instead of 16, and clients waited 116 to 142 µs for a CPU instead of 79 to 100. The contended first pair above
looked the same. The two builds did not run side by side, so a regression is not excluded.

What remains in the pause grows with the dead clients' backlogs: the checkpoint names each of their segments. We did not profile that.
