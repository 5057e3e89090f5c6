# `--forward` gave remote clients the trust of loopback

Independent testers, all models, found five forms of it over two releases.

| form | seen with |
|---|---|
| The connection came from loopback. | Redis in protected mode accepted a remote `SET`. |
| It still did if `--forward` had another family than control's. | A Node server on `[::1]` |
| It still did while the host had no route to control. | Redis again |
| The server's own end was on loopback. | RabbitMQ tests `getsockname`, and admitted `guest`. |
| A server on `[::]` with `IPV6_V6ONLY` counted as listening on 127.0.0.1. | Every client was reset. |

**Cause.** The first fix borrowed an address of the host, and went on without one whenever that failed. It also assumed that a server
looks only at its peer.

**Fix.** In [its own network namespace](../child-namespaces.md) the server sees the client's real address, and its own is outside
loopback wherever it listens on one. One pure function, `select_addresses`, makes both choices from the actual listeners. Without
namespaces the sidecar uses the host's address for both ends, and resets the client if the host has none.

**A wrong first idea.** Passing every real address unchanged would have opened a new hole: behind a proxy on the gateway's machine,
all clients are 127.0.0.1. A loopback client therefore stays on loopback only if the instance's private address is on loopback too,
as in `splice dev`.

**Cost.** A server that admits only local clients, such as Redis without a password, refuses Splice's. A server that is bound only
to loopback and trusts its own address still trusts everyone, so the manual says to bind it to `0.0.0.0`, which is safe in the namespace.

**Tests.** `tests/test_forward_addresses.py`, of which 5 of 6 fail on 0.4.0.
