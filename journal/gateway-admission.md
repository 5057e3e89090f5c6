# Sharing a gateway's capacity

## Problem

With a limit of 4,096 descriptors, idle connections from one address locked every other client out,
while `/ready` answered 200. A flood of ClientHellos did the same to TLS clients: handshakes ran
oldest first, and each new one displaced the oldest, whoever owned it.

## Descriptors

| option | result |
|---|---|
| A fixed limit per address | It refuses a carrier NAT on an idle gateway, and no one value suits all fleets. |
| Close the largest source's connections when full | The fairest, but it ends real players' matches behind a NAT. |
| An equal share per active source | With one flooder, the second source's share is half of the gateway, so two addresses fill it. |
| No limit until an eighth is left, then at most an eighth of what is free | Chosen. Of 8,000 descriptors, the first source gets 7,000 and the second 112. Filling the rest takes about 45 more sources. |

Only the last option was built. An IPv6 source is a /48, because one subscriber can have all 65,536
of its /64s. That groups a carrier's subscribers, which matters only in the last eighth.

## Handshakes

Round-robin between sources would lose the rule that started handshakes finish first, which keeps a
reconnect storm from timing out as a whole. Two priorities keep it: a source's handshakes beyond four
run last and are displaced first. Accepts moved from 64 per turn into the handshakes' time slice,
eight before each step, because a connection in the kernel's queue cannot be given a priority.

## Measurements

`scripts/measure_gateway_floods.py` floods one worker from three processes on one address, and times
TLS clients of the same service from another. Both release builds ran at the same time, on 32 cores
with a load average of 100 to 175 from other work. Each cell has three runs, sorted, in milliseconds.

| flood | request p99, 0.1.0 | request p99, now | median handshake, 0.1.0 | median handshake, now |
|---|---|---|---|---|
| None | 3, 5, 13 | 4, 7, 20 | 14, 14, 25 | 8, 14, 42 |
| Tiny messages | 15, 15, 31 | 18, 21, 21 | 14, 22, 81 | 10, 18, 77 |
| Partial ClientHellos | 12, 15, 36 | 8, 19, 22 | 10, 24, 37 | 13, 18, 19 |
| Full ClientHellos | 36, and twice no client connected | 25, 31, 34 | 268, 519, 550; 17 failed | 38, 91, 253; none failed |
| TCP connections | 13, 25, 33 | 25, 33, 45 | 10, 1,040, 4,946 | 17, 20, 71 |

Other addresses now connect during every flood. The heap peaked at 28 MiB instead of 11, which is
about 7 KiB for each of `limits.max_handshakes` and within the documented bound.

The goal of a request p99 within twice the quiet one is not shown: the medians are 2.6 to 4.6 times
it, and the connection flood was worse than in 0.1.0. The quiet runs themselves differ fivefold, so
the scheduler dominates these figures, and they need a quiet machine. An otherwise idle worker will
probably miss the goal there too, since a request can wait for a slice of 0.2 ms in each direction.
Meeting it would take handshake threads of their own, or a rate limit that a NAT's reconnects would hit.

## Established QUIC connections

Only unfinished QUIC handshakes were limited at first. An established connection needs no descriptor,
and no window until it opens a stream, so one address could add connections until the gateway ran out
of memory. Charging each connection to `buffer_mib` was rejected, because idle players would then take
the buffers of busy ones. A fixed limit for each address would refuse a carrier NAT on an idle gateway.
So the connections have a count of their own, under the same rule as descriptors. The default of
200,000 is a choice, not a measurement: it keeps 100,000 connections from one address below the
threshold of pressure.
