# Bounding QUIC memory

## Problem

quinn's defaults let one client pin 250 MB of input and 10 MB of output. Credit cannot be withdrawn,
a stream's window cannot change, and shrinking and restoring the connection's window leaks credit.
An idle connection should take 20 KiB.

## Windows

| option | outcome |
|---|---|
| Small fixed windows (32 KiB) | 0.6 MB/s at a 50 ms round trip, and one paused stream blocks its connection. Rejected by calculation. |
| Fixed windows like TCP's (128 KiB) | 6.4 GB of input if 50,000 clients send into frozen services. Rejected by calculation. |
| Drop packets of blocked connections under pressure | The client's exponential backoff would outlast the pause. Not built. |
| **32 KiB, doubled while the budget backs it** | Built. |

A window doubles when it passes through within four round trips, or when paused streams hold half of
it. A slow window returns to 32 KiB, but keeps its reservation until the old credit is used. It does
not grow meanwhile, which also avoids the leak. The cost: a connection that goes idle after a burst
keeps its reservation, and others may then stay at 32 KiB.

1,000 clients each offered 40 kB/s for 15 s to services that did not read, with a 16 MiB budget and a
move in the middle. The gateway went from 37 MiB to 74 MiB and stayed below 78 MiB. No connection was
reset, and all 748 MiB were exact.

## Idle connections

`splice bench peers --quic --cases idle_memory`, 4,000 connections, three runs each:

| version | bytes per connection |
|---|---|
| quinn's rustls adapter, 14 streams of each kind | 22,472 to 22,485 |
| An adapter that frees rustls after the handshake | 18,432 to 18,460 |
| The same with mimalloc 2.0 | 19,903 to 19,935 |

quinn allocates a table entry for every stream that a client may open, so the limit starts at 14 and
grows with use. The first version raised it by four for each new stream and stalled at 224 of 256:
quinn announces only increases above an eighth. It now doubles.

60,000 connections in one gateway took 1,030 to 1,059 MiB.

## Streams that wait for a stalled client

A random workload with a 2 MiB budget hung all 74 QUIC sessions of one service, and reset 9 to 11 new
WebSocket clients of others with `budget_exhausted`. With 16 MiB it passed. The service opened 20 streams
a second to each client, and three in ten clients had stopped reading. Each stream that waits for a
client's stream limit holds a base window, and the limit of 4,096 per connection ignored the budget.
By calculation, a few dozen such clients would fill the default budget too.

| option | outcome |
|---|---|
| A smaller fixed limit | Not built. It fails healthy bursts, and enough clients still fill the pool. |
| Free a finished stream's unused window | Not built. It only postpones the exhaustion. |
| Limit the queue to a quarter of the smallest windows that the pool can still back (chosen) | The workload passes. With 1 MiB or more of the pool free, nothing changes. |

Another workload lost streams of healthy clients after a 20 s gateway pause, with 2 MiB but not with
256 MiB. We attribute that to the 7,000 streams that the service had opened meanwhile, which arrive at
once. It remains possible: a gateway cannot make a service's open wait, only refuse it.
