# A gateway without control asks its peers

## Problem

A gateway without control learned of a move only from the source's redirect. If it could not reach the source before that had to exit, it dialled a dead address until its tunnels
expired. Each [longer redirect](bugs/redirect-ends-early.md) [blocked something else](bugs/redirect-leaves-no-standby.md) that needed the source's address, slot or host.

## Options

| option | result |
|---|---|
| Keep the source for as long as a gateway is silent | It blocks evacuations and shutdowns after every gateway's crash. |
| Ask over the peer port of evacuations | Not built. That port is off by default, and gateways do not know each other's. |
| A peer relays the whole map | Not built. The gateway would apply fences that it cannot confirm, and a peer's stale map would look current. |
| Ask over the forwarding socket, for holders only | Chosen. Every gateway has that socket, and the group's view lists each address. |

An answer names a holder that control has committed, in the same generation and with a higher epoch. So it equals a redirect, and a replayed or late one has no effect. A placement
contains a link's secret, so the datagrams are encrypted with a key of the group. Release 0.4.0 discards them.

A gateway asks only while its map is stale, and only about services that have clients and a silent holder. It asks four peers every 500 ms.

## Limits

- The gateway still loses its clients if it reaches neither control, nor the source, nor a peer with a newer map.
- It learns no takeover, because that has reset its clients' state anyway.
- Only a gateway's newest process asks. QUIC clients that an upgrade has left in an older one still depend on the redirect.

## Checks

`splice-sim --peer-routes` shows that answers break no promise. `test_gateway_learns_the_holder_from_a_peer_after_the_source_has_exited` shows the recovery.
Two earlier versions of that test were wrong. One never ended the partition from the address to which the second move returns. The other required that move to
succeed, but it rightly aborts once the gateway has learned the holder and cannot reach the target.
