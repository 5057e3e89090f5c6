# Failures of an HTTP exchange

## Problem

The gateway passed each byte of a response on at once, and only watched for its end. Five faults followed.

| fault | observed |
|---|---|
| A response that the gateway could not frame counted as lasting until the close. | With both `Transfer-Encoding` and `Content-Length`, curl reused the connection, and the first service answered the next service's request. |
| Every failure was a reset. | nginx counted one service's crash against both gateways, and failed the other services for 10 s. |
| A drain closed a connection after a response that had promised to keep it. | nginx lost POSTs. |
| A half-close reached the service, which takes a FIN for an abandoned long poll. | `nc -N` got a reset. |
| Request heads were outside the budget. | 3,000 clients of a paused service took 364 MiB with a budget of 16. |

## The head is withheld

| option | result |
|---|---|
| Withhold only the head's empty line | It can add `Connection: close`. It cannot remove a length, or replace a bad head by 502. Not built. |
| Withhold the whole head | Chosen. The head was already copied for parsing, and it leaves in the same write as the body. |

A withheld head cannot also withhold its credit, because a window may have 64 bytes. So the relay returns all credit
except that of its backlog. An endless series of interim responses therefore still stops at the window.

## A client that has left, or only half-closed

Both send a FIN. These options were compared by reasoning.

| option | result |
|---|---|
| Withhold the FIN for 1 s | A slower handler still loses its client. |
| Withhold it for 10 s | A long poll hands its message to a client that left 10 s ago. |
| Send `100 Continue` to provoke a reset | HTTP/1.0 forbids it. |
| Send the response's first byte, `H`, ahead | Chosen. A closed socket answers with a reset after one round trip, and a half-closed one waits as long as the handler needs. |

Once a response has begun there is no such byte. The FIN then passes after 1 s without output, so an idle event stream
still learns that its client has left.

## The budget

A head must be read to be routed, and TLS cannot peek. So reads start at 1 KiB and double, which leaves an upload's body
in the kernel. A connection may always hold 1 KiB. Beyond that it needs eight times its size available, and its service
may hold no more than it leaves available. One limit for all would have let a paused service refuse every browser with cookies.

HTTP has a limit of its own inside the driver pool, because healthy QUIC transfers fill that pool. The two can together
exceed it until the QUIC windows have shrunk.

| 3,000 clients of a paused service, `buffer_mib = 16` | growth of the gateway |
|---|---|
| Uploads of 60 kB | 7 MiB |
| Targets of 60 kB, most of them refused with 503 | 5 MiB |
| The same uploads on `tcp` | 2 MiB |

These are single runs of a debug build on a busy machine. The truncated route path also kept the capacity of the whole target.

## Upgrades

Transfer format 1 counts a partial head as sent. An export therefore appends it to the backlog, and the importer
passes the rest on unchanged. One state has no place in that format: the `H` was sent, and the service has sent nothing.
It travels in a field that release 0.2.0 ignores, so a rollback to that release first gave such a client `HHTTP/1.1 200 OK`.
The export now also marks the output as aborted: 0.2.0 resets the client, and later releases undo the mark.
Completing the `H` to a `100 Continue` would keep the client, but HTTP/1.0 forbids it, and 0.2.0 passes the FIN on anyway.

The first export also forgot that a half-close was probed. The successor read the FIN again, took it for one in the middle of the response,
and passed it on after 1 s, so Node cut a slow response short. That state now travels in the request's unused authority.

## Behind nginx and HAProxy

Twelve clients sent random `GET`, `HEAD`, chunked and `Expect` requests to two Node servers, pipelined, half-closed, and through both proxies,
while the gateway changed its process 14 times between this release and 0.2.0. Every body was checked. Apart from the two faults above,
only half-closed clients failed, under 0.2.0. Wrong guess: HAProxy 2.6.12 ended some chunked responses after their first chunk, which looked like a fault here.
It does so without a gateway too, and not without `Expect: 100-continue`.
