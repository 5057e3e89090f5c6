# How a stream's end reaches the service

## Problem

In 0.1.0 a reset removed a stream at once, with its unread input. A TLS client that closes without
`close_notify`, as Python's does, therefore lost its last message whenever the stream was paused. The sidecar
and the forwarding relay pause streams routinely. Also, a WebSocket ended as `finished` with code 0 whether its
client had left with code 4001 or had been killed.

## A failure waits behind input

| option | outcome |
|---|---|
| Wait until the service resumes | Built first. An existing test showed that a service which never resumes then never learns of the reset. |
| Drop the input after a timeout | Rejected on paper: it loses what the client sent. |
| Ignore the pause at once | Rejected on paper: every reset would defeat backpressure. |
| Resume the stream 10 s after its failure | Chosen. Nothing is lost, and at most one window of input passes the pause. |

The forwarding relay had the same fault in the kernel, because a reset discards the socket's send queue. It now
polls that queue until it is empty. Closing with a FIN instead would have turned a failure into a clean end.

## Codes and reasons

Programs match `CloseReason` exhaustively and copy it, so a new variant or a string in it would break them. The
code and reason come from two `Context` methods instead. On the tunnel, the reason is the payload of the
existing `Finish` or `Abort` frame. Release 0.1.0 ignores that payload, so it needs no negotiation.

A WebSocket whose Close frame arrived counts as finished even if a TCP reset follows. Otherwise the result would
depend on whether the service's answer was faster than the client's exit.

## Panics

The SDK catches a handler's panic and resets that stream. The workspace's release profile keeps
`panic = "abort"`. A Cargo profile does not apply to the crates of users, whose services unwind by default. The
`splice` binary runs no user code, and a node whose invariant is broken should stop.

## Keepalive pings

A timestamp in each send would add a write for every recipient of a broadcast. Instead, a pass every 5 s
compares each WebSocket's send offset with the previous one, in slices of 128 streams. With 100,000 idle
connections that computes to 20,000 checks and 5,000 pings a second, evenly spread. We did not measure it at that
size.

The count first restarted in each move, so a service under a short reshuffle interval sent no pings at all. Pinging
every WebSocket after a move was rejected, because it adds a frame and an answer for each busy client during a storm. The
checkpoint now has the position in the pass, and each stream has the number of the pass that last saw output. A counter
would not do: the stream table is copied ahead of the pause, and would lose the passes since that copy.

## Input of a lost gateway

Dropping a tunnel dropped its streams' unread input. A test lost a complete, paused upload when its gateway restarted.
Per-client queues made that more likely, since input now waits without any pause by the service.

Streams without a tunnel would have needed a second case on the whole input path, and `offsets` would have returned
nothing inside a data handler. So the tunnel stays instead: its streams are aborted, its log is freed, no link may attach
it, and it travels in checkpoints until the service has drained it. A tunnel that breaks the protocol is still dropped.

The simulator found a fault in the first attempt at seed 1237. A service that finished a stream between the loss and its
event was refused the send, which the SDK took for a backlog overflow.

## Ended streams that stay paused

QUIC returns a stream's credit once the gateway has relayed its end, so a client could pile up streams that the service
kept paused. Failing the connection at a count would destroy complete uploads of an honest client. Each such stream is
therefore charged to the connection's queue, whose pause holds further opens at the gateway from about 1,024 streams.
