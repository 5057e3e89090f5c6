# One handover state machine, and an instance without I/O

## Problem

A source's move was spread over five enums: the holder's step, the transfer's step, what the service
had been told, the instance's role, and the sidecar's phase. Two of them timed the pause. A sidecar
service that took 0.95 s to snapshot and 0.95 s to restore stalled its clients for 1.9 s under a freeze
timeout of 1 s. The rule that ends the copy rounds existed in the SDK and again in the sidecar.

The code that joined these was tied to mio and the system's clock. The simulator had a stand-in with
its own transfer format, so parts, quiescing, the stream table and the reports to control never met a
simulated fault.

## Where the step lives

The holder owns it, because only the holder may release or abort. It gained a `Quiescing` step, which
shares one deadline with `Frozen`; the case above now stalls for 1,005 ms. The SDK's source reads that
step. The sidecar keeps only which request its child has yet to answer.

## Options for the core

1. **Bytes in, commands out**, as in `splice-proto`. The pause depends on when bytes are written: replies
   go out before a slice of state, and each checkpoint record goes out before the next is encoded. Each
   driver would have to repeat that order, and the simulator would again test its own copy.
2. **Two small traits for sockets and for control.** The core keeps the order of a turn and calls
   non-blocking reads and writes. Both are resolved at compile time.

We built only the second. Time slices read a clock that the simulator leaves out, so a turn takes no
simulated time and a seed still determines the run.

## Results

The `store` example with 1 MiB in parts, built for release just before and just after the change, ran
alternately five times. Each run had 3,000 sequential WebSocket calls and 21 moves. The 32-core
machine had a load average between 27 and 61 from other work.

| | before | after |
|---|---|---|
| Median pause, µs | 147, 155, 177, 144, 146 | 159, 155, 190, 142, 172 |
| Longest pause, µs | 259, 240, 264, 217, 239 | 881, 1,293, 1,481, 236, 235 |
| CPU time of the event loop per call, µs | 41, 51, 42, 48, 55 | 52, 38, 57, 44, 45 |

The longest pauses looked like a regression, but four more pairs put the outliers on the other side
(3,909 and 5,372 µs before, at most 561 µs after). Their medians were 149 to 193 µs before and 163 to
178 µs after, and their CPU times 26 to 54 µs and 50 to 68 µs. An earlier three pairs with 9 moves had
medians of 110 to 129 µs and 125 to 175 µs. The noise hides any difference under about 20%.

**Wrong guess:** that the source would shrink. The sidecar lost 62 lines, but the SDK gained 269 for the
traits, the typed errors and the wait for holds. The simulator gained 191, because a real `Service`
and a driver are longer than the stand-in.

The stand-in had sent datagrams on TCP streams, which the SDK cannot do. A quarter of the simulated
connections are now QUIC connections that carry them. The simulator has found no fault in the SDK.
