# Authoritative DNS

## Problem

A client without a matchmaker knows only a name. That name must resolve to its service's preferred gateways, also
while control has no quorum.

## Where it runs

| option | result |
|---|---|
| Control nodes | They have the data, so this was the first plan. But it puts a public UDP port on the machines that hold Raft and the signing key. |
| A separate process that polls the API | One more role to deploy, and a new service would be NXDOMAIN until the next poll. |
| Gateways, from their watch | Chosen. They are public already, keep their map without control, and `service create` waits for them. |

The price is four gateway names in each service's entry of the watch. Control sends the stored sets and each gateway's
availability, and gateways compute substitutes with the same code as control. A crash therefore changes one entry of
the view, not those of a tenth of the services.

## Library

`hickory-proto` parses and encodes the messages. `hickory-server` 0.26 was read and not used: its TCP listener accepts
without a limit, which would take descriptors from clients and links, and it logs two lines at the level `info` for each
query. The socket loops that replace it are about 60 lines. A review found two faults in their first version. A wildcard
socket replied from the route's address, which a resolver ignores if it asked another. And 16 idle TCP connections blocked
all others for 3 s at a time, so a new connection now displaces the oldest.

## Answers

- If control hears no gateway, the answers use all of them. An empty answer would turn a fault of the private network
  into an outage for every new client.
- The name of an unavailable gateway resolves like the shared name, so a URL that a matchmaker gave out survives a crash.
- A name that only has descendants gets an empty answer. Resolvers that minimize queries take NXDOMAIN to deny the descendants too.
- Per-gateway names need a wildcard certificate, which ACME issues only through a record in the zone. So the zone can have aliases.

## Answers that did not work

Real resolvers and TLS clients found five faults. Each gave a client an address or a name that the cluster could not serve.

| fault | fix | rejected |
|---|---|---|
| `via--g.match-12.play.example` is two labels below the documented certificate. | A second form, `match-12--via--g.play.example`. Gateways report their wildcard domains, and control picks the form that verifies, or else the plain name. | `via--g--match-12.play.example`: a gateway of 0.2.0 routes that like `play.example`, which is another service. For the same reason the new form is used only once every gateway reports. |
| `SERVICE.ZONE` was merged with another service's `server_name`. | The two claims are stored apart. The explicit one wins, unless it is a wildcard on the same IPs, where the service's own gateways are merely better steering. | Refusing the collision in control, which does not know the zones. |
| A name server without control answered NXDOMAIN for new services, and resolvers take that as final. | SERVFAIL for unknown names after 1.5 s of silence, which is before control stops waiting for that gateway in `service create` (3 s). | SERVFAIL for every name, which would take DNS down with the quorum. |
| Endpoints and DNS named a port that another program held. | The gateway's profile lists the sockets that it could not bind. | Listing the failed services: the list is capped at 256, and one port can have thousands. |
| A name server inside its zone had no address. | `dns.addresses`, which such a name now needs. | |

My first version keyed each name's owners by socket instead of IP. A name that 4,000 matches share on separate ports would
then have cost 4,000 set resolutions for each query, so the filter applies only to a name with one owner.

The response that creates a service precedes the gateways' first attempt to bind, so it can still list such a port.
