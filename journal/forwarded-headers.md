# The client's address in a forwarded server's HTTP headers

## Problem

Under Rack behind `--forward`, `request.ip` was whatever the client had sent as `X-Forwarded-For`. Servers expect a proxy in front of them to replace that
header. The real peer address is not enough: a server that is configured for a proxy believes the header from any peer.

## Which layer

| option | result |
|---|---|
| The gateway, for every service | Not built. It would change the bytes that every library's service gets, and those already have the real address. Every HTTP/2 block would need encoding again, and a rollback to 0.4.0 would continue such a connection with the wrong dynamic table. |
| The gateway, for marked services | Not built. It needs a field in the map, and has the same problem with a rollback. |
| The sidecar, renaming each claim in place | Not built. A name of equal length keeps HPACK's table valid without a decoder, but the claim still reaches the server. |
| The sidecar, with the gateway's decoder | Chosen. The gateway already gives each HTTP/1 request a stream of its own, so one head is rewritten and the rest is relayed. |

HTTP/3 needs nothing. Each QUIC stream becomes its own TCP connection, so no HTTP/3 server can run behind `--forward`.

## Details

- A claim can sit in HPACK's dynamic table, so every block is decoded and sent as literals. One byte can expand to 4 KiB, so the rewriter
  produces output only as fast as the server reads.
- Trailers are filtered too, and punctuation in a name counts as a hyphen. CGI-style servers map `X_Forwarded_For` to the same variable.
- The first design chose the HTTP version by ALPN, which the SDK does not keep. The first bytes decide instead. That left a gap: a client could choose `h2`,
  and then pipeline HTTP/1 requests to a server that accepts both. The gateway now refuses that. It first did so only on `wss`, which left the gap on `tls`.
- A trusted proxy's requests pass unchanged, as they would to a server that it reaches directly.

## Requests that hid another one

An independent tester, a model, sent 26 kinds of request to each of 12 servers. Four kinds carried a claim to a server, because that server
and the gateway disagreed on where HTTP/1 ends.

| request | servers that took the claim | fix |
|---|---|---|
| `CONNECT`, and then a request | Go, Tornado, Waitress | `Connection: close`. A refusal would have broken real proxies. |
| `GET` with a request as its body | Python's `http.server` | `Connection: close`. |
| A trailer line of only a space, and then a claim | Go, WEBrick | Only an empty line ends the trailers, and each must be a valid field. |
| `Upgrade: h2c` with a no-break space | Hypercorn | The rewriter looks for HTTP/2's preface after any upgrade. |

`Connection: close` on every request would also protect a handler that ignores the body of a `POST`. It was not built: the server repeats
that header, and the client would lose its connection after each request.

## HTTP/1 on `tcp` and `tls`

Those URLs promise the client's bytes. In its namespaces the server sees the client's own address, so it is as safe as without Splice, and nothing is
rewritten. The same holds with `--proxy-protocol`. Otherwise it sees the host's private address, which Rack trusts, and a client could choose its address.

| option | result |
|---|---|
| Refuse these URLs without namespaces | Not built. It breaks Redis on `tcp`, the documented example of 0.4.0. |
| Connect from the client's address | Not built. On the host's network that needs `CAP_NET_ADMIN` and routing rules. |
| Detect HTTP as on `ws` | Not built. That withholds an incomplete line, which stalls other protocols, and it rewrites only one request. |
| Reset every stream that has such a header | Not built. It refuses clients behind their own proxy, and the server still lacks the real address. |
| Pass the first line while classifying it | Chosen. The new headers follow the request line, so no byte waits until the stream is known to be HTTP. |

We had assumed that this needs a parser for responses, to learn whether an upgrade succeeded. It does not: the line after any request is classified
in the same way, and WebSocket frames are no request line.

Two classes are not enough. `GET /` is both an inline Redis command and a request of HTTP/0.9, after which some servers parse headers. Such a stream
passes unchanged, and is reset at the colon of a proxy's header. So is anything after a request that is not another request.

The sidecar cannot read TLS that the server terminates itself, so that case remains:
`tests/known_bugs/scripts/forward_without_namespaces_passes_claim.py`.

The cost in CPU time was not measured. `tests/test_forward_headers.py` runs Node's HTTP/1 and HTTP/2 servers.
