# Closing a drained gateway's clients

## Problem

A drain only stopped new clients. Players stay for hours, so the operator stopped the gateway in the end, which
reset all of them at once: a reconnect wave, and status 1006 for every WebSocket.

## Who closes

| option | result |
|---|---|
| The gateway writes the Close frame | It relays WebSocket as plain bytes. Finding a frame boundary would add a parser to every message, and it cannot see the instance's backlog. |
| The instance finishes each stream, and the gateway turns that into a reset | An upgrade during the drain loses the gateway's flag, and the truncated stream then ends cleanly. |
| The instance ends each stream at the gateway's request | Chosen. A stream aborts after its backlog, and that state travels in a checkpoint. |

## The request

We planned a new frame and wire version 3. That needs checkpoint version 3 too, so during an upgrade no service
could have moved to a host that still runs 0.2.0. The request is instead a payload on `Credit(0)`, which 0.2.0
ignores. The gateway cannot know whether an instance understands it, so it ends a stream itself if both directions
are still open after 4 s. The same timeout gives an HTTP request time for its response. The cost: a move to a 0.2.0
instance is aborted while one of its streams waits for its backlog.

## After the output

A TCP client is reset once its kernel has acknowledged everything. No event reports that, so a closing client is
checked every 100 ms. quinn reports delivery only up to a FIN, which would hide the truncation, and `RESET_STREAM`
stops retransmissions. So the gateway pings a QUIC client, and closes once it has answered within three round trips and
100 ms, in which no stream frame was sent again. That infers delivery. A wrong inference costs output before an error,
never a clean end.

The first version took a silence of that length for delivery. But probes back off, so a client whose network failed
for 2 s lost all 5,000 bytes of its output.

## Pacing

Each worker spaces its own clients evenly, with a phase of its own so that workers with few clients do not close in
step. The map holds a duration, not a deadline, because clocks differ. A process that starts during the drain
therefore takes the whole duration again.
