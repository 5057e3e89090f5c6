# The pause of the Node adapters

## Problem

The pause at 2,000 clients had grown since 0.2.0, because the connection listeners now run before the activation. The target is 25 ms.
Most of the reported 59 to 131 ms was contention: a dedicated 4-core machine gave 34 for `ws` and 40 for Socket.IO, and 30 and 25 for 0.2.0.

The snapshot took 3 to 10 ms and the restore 14 to 35. In a profile, the restore had 5 ms of garbage collection and 1 to 4 of
deserialization. The rest was spread over some 25 functions that ran unoptimized.

## Attempts

Each figure is the median of five moves in one run of `scripts/measure_adapters.py`, in ms. Runs of one version differ by up to 8 ms.

| change | `ws` | Socket.IO | verdict |
|---|---|---|---|
| None | 26 | 46 | |
| Two minor collections on the target after its parts | 28 | 46 | No gain of its own. Kept, since the next row was measured only with it. |
| Also rehearse `on` and the comparison four times for each part, and test a listener's name before its text | 24 | 29 | Chosen. |
| Also `--min-semi-space-size=16` | 29 | 36 | No gain. |
| Instead `--always-sparkplug --no-lazy-feedback-allocation` | 28 | 36 | No gain. |

The application's listeners cannot run ahead of the pause, because they would see old state. The sockets' properties
cannot be copied ahead either, because nothing reports their changes.

## Result

Three alternating runs on the same machine:

| figure | 0.2.0 | 0.3.0 | now |
|---|---|---|---|
| `ws`, median pause of five moves, ms | 17, 16, 18 | 24, 24, 29 | 24, 23, 25 |
| Socket.IO, the same | 25, 22, 19 | 40, 38, 48 | 33, 34, 36 |
| `ws`, message rate over the stock server's, rooms of 1 | | | 1.13, 1.11, 1.17 |
| Socket.IO, the same | | | 1.10, 1.48, 1.21 |

The gain for `ws` is within the noise. Socket.IO misses the target, and neither is back at 0.2.0. These servers have no
[captured variables](node-variables.md), which cost far more.
