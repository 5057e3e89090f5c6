# Routing each HTTP request

## Problem

Release 0.1.0 read the first `Host` of a `ws` connection and then relayed bytes. With nginx and
`keepalive` in front of two unmodified servers, a page request to `lobby.test` left a pooled
connection, and 10 of 10 later WebSockets for `match.test` reached the lobby. `wss` had the same
fault for any client that reuses a connection for a second host, and paths would have added it to
every browser, which reuses one connection for all paths of a host.

## Options

These were compared by reasoning, and only the last was built.

| option | why not |
|---|---|
| Check in the SDK | An unmodified server behind `--forward` has no such check. |
| Rewrite requests to `Connection: close` | It changes what the service sees, and costs a TLS handshake per request. It also misses an upgrade request that the server declines with keep-alive. |
| Keep one stream, and close when a request names another service | A proxy cannot safely retry a `POST` that meets the close, so correct clients get errors. Later requests would also bypass the instance's check of new streams. |
| One stream per exchange, and the connection returns to routing | Chosen. |

With one stream per exchange, a later request is a new client in every respect, so the fence of
[route-fence.md](route-fence.md) covers it with no more code. The same nginx run now gives 0 of 10.

It costs a loopback connection per plain request behind `--forward`, and a link round trip between
two requests of a connection, because the old stream closes before the next opens. Neither was
measured. An upgraded connection frees the HTTP state, and its per-message path gains one null check.

## Details that decided the design

- The gateway must read responses too. Only a `101` shows that the bytes behind an upgrade request
  are frames and not a pipelined request, so they are withheld until then.
- Every `ws` and `wss` address is parsed, also one with a single service. Otherwise a connection
  that was pooled before a second service was created would bypass routing.
- `Upgrade: h2c` is removed. A server that accepted it would get later requests in HTTP/2 frames.
- Routing `wss` by `Host` alone would break 0.1.0 users whose CDN sends its origin's name in TLS and
  the public name in `Host`. Falling back to the TLS name for every unknown `Host` would send a
  deleted service's pooled requests to a neighbour. The first version kept the fallback for the `Host` of
  a connection's first request, on the guess that the client chose its TLS name for that request. A
  proxy with a fixed TLS name does not, so a deleted service's request on a new connection still reached
  the neighbour. A list of deleted names would grow without bound and be lost in a restore. The fallback
  now applies only to a `Host` that is absent or an IP address, which no `wss` URL can name. The CDN's
  users must add their public name as a URL.
- The head is read into memory, where 0.1.0 peeked at it in the kernel. TLS needs that, and a peek
  cannot see a head that exceeds the socket's receive buffer.
- After an error status the gateway reads until the client closes. Closing with unread input sends a
  reset, which can destroy the response.

## After the response

The first version followed a response after writing it, and waited for the service to close its stream.
That left a service three ways to affect the next request of a pooled connection, which may be another
service's. Output after the response reached the client as the answer to that request. A reset after the
response destroyed the connection. A server that never closed blocked it for good.

The gateway now follows the response before it writes, so it can withhold the surplus, and it treats any
end of a stream with a complete exchange as clean for the client. Closing the client's connection on a
surplus was rejected, because it fails the innocent next request. Ending every stream at the last byte of
its response would remove the wait, but each forwarded server would see a reset after each request.
