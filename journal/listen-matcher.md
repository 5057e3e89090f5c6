# One matcher for listen URLs

## Problem

In release 0.1.0, control compared URLs as they were spelled, and a gateway stored `0.0.0.0:P` under
its own IP. So control accepted `0.0.0.0:P` beside `IP:P`, and on that gateway the first to be
created got both services' clients. A mapped IPv6 address and a final dot in a name were two more
disagreements. A gateway also edited its table one URL at a time, so a client could match a default
service between a removal and an insertion of one map version.

## Decision

`splice_proto::listen` has one table for control's conflict check and the gateways' lookups. It keeps
the unspecified IP as a key of its own, below specific IPs. Refusing that pair would have been
simpler, but 0.1.0's manual promised that the specific address wins, and stored maps have such pairs.

Normalizing in the parser was the first version. It had to move into accessors, because a replica
must print a stored URL exactly as a 0.1.0 replica does.

The table is nested hash maps, probed once for each suffix of the name and each prefix of the path.
A trie would avoid hashing the prefixes again, but a lookup already costs under 1% of a TLS
handshake. These are the ranges of three runs of `listen_benchmark`, on a machine with a load
average of about 40 on 32 cores. A lookup includes formatting and normalizing the name and the path.
The scan only compares paths that are already normalized.

| URLs on one name | lookup | scan | insertion with control's checks |
|---|---|---|---|
| 10 | 1.6 to 1.7 µs | 0.03 µs | 5.0 to 6.4 µs |
| 1,000 | 1.5 to 1.8 µs | 0.8 to 1.1 µs | 2.9 to 3.2 µs |
| 100,000 | 2.2 to 2.5 µs | 326 to 789 µs | 3.7 to 3.9 µs |

## What the property tests found

- The model first took the best URL over all four criteria. It disagreed at once: a `wss` URL with a
  path makes the gateway read HTTP, and another path cannot then fall back to a `tls` service. The
  model was wrong, and the case showed that such a URL takes all of that name's clients from a `tls`
  default, whatever their path.
- The request was first matched with only the negotiated ALPN identifier. Adding a URL with a path
  could then move clients of other paths between two unrelated services, with no fence. The request
  is now matched with everything that the client offered, and refused if the winner needs another
  identifier than the negotiated one.

## Per-gateway host names

`via--GATEWAY.NAME` routes like `NAME`. A plain `GATEWAY.NAME` would make routing depend on the
roster, so that registering a gateway could take a tenant's name from `*.NAME` with no fence. A
suffix on the first label, `play--g1.example`, leaves the operator's domain if `NAME` is its apex.
`gw--` has hyphens in positions 3 and 4, which RFC 5890 reserves.
