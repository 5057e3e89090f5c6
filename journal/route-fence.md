# Fencing a change of a URL's owner

## Problem

Release 0.1.0 fenced a service's generations, but not its listen URLs. With one gateway cut off from
control, two services swapped their ports and a third was deleted and created again. That gateway
sent every new client to the previous owner, for as long as the partition lasted.

## Options

| option | result |
|---|---|
| A lease: a gateway without control stops accepting | Safe only with trusted clocks, and the loss of control would stop all new clients. |
| Wait until every gateway has applied the change | One dead gateway blocks every reuse of a URL. It remains as one of the two confirmations. |
| The instance refuses every stream routed before its service's last loss | One integer, but a lobby at `/` loses clients with each new match. Every gateway is always a little behind, so lobby clients would be reset in a healthy cluster. |
| The instance gets its current URLs, and all that shadow them | The lobby's list grows with the number of matches. An instance without control would also refuse a URL that it has just gained. |
| Versioned refusals, and the map version in each `Open` | Chosen. |

A refusal says that streams which match a URL, and which a map before some version routed, are
refused. That stays true forever. So refusals need no expiry and no order of delivery, a service
that regains a URL needs no message, and an `Open` that waited in a tunnel's log through a partition
is still judged correctly. The first sketch had no version in `Open`, and dropped a refusal once all
gateways had applied it. That delayed `Open` would have passed.

## Bounding the list

Dropping the oldest refusal into a minimum version is safe, but at 200 matches a second 64 entries
last 0.3 s, after which a lagging gateway would lose the whole lobby. Merging the two oldest into
their common prefix, `/match`, refuses only matches. A test adds 1,000 and keeps the lobby.

## Relaying

The relay uses a link of its own, with one message and one answer. A message on the tunnels' links
would not do: a live gateway often has no link to the holder, and has dropped its state for a
deleted service. A gateway relays only a fence that it has seen twice, since the instance's own
report normally ends it within milliseconds.

A granted target confirms separately from the holder, because the checkpoint may have left before
the holder got the refusals. A target that is granted later gets them in the checkpoint.

## Release 0.1.0

The obvious way to delay a URL is to leave it out of the gateways' view. But a gateway would then
send its clients to the less specific URL, which is the service being fenced, and its confirmation
would prove nothing. So the view has the URL, and marks it as pending. A 0.1.0 gateway ignores the
mark and uses the new owner early, which misroutes nobody. Paths and wildcard names are the
exception, because one such URL makes the whole view unreadable to a 0.1.0 gateway.

## Restore

A new control cluster cannot know the maps that the lost one had after its backup. Making every
restored URL pending would let one dead gateway in the backup keep all services down. So restored
URLs take effect at once, and each restored service refuses all else that an older map routes to it.
A service that the backup lacks cannot be told, and stays reachable through a gateway with the lost
map until its agent stops it.

## What the simulator found

`splice-sim --change-routes` changes six overlapping URLs, deletes services and restores backups
under the usual faults. Its check uses no matcher and no fence state: once a request has reached an
owner, or control reports that owner's URL in effect, no later dial may reach an earlier owner.

- One seed of about 1,500 misrouted a client. It had been routed by a stale map, and waited at the
  gateway while its service restarted. The new instance was activated by that gateway's `Attach`,
  before its first view brought the refusals. The design had dismissed this window as too short.
  Gateways now get each service's refusals too, and check them when they open the stream. A gateway
  that knows the new holder has every loss from before that holder was ready.
- A deleted service's instance on a dead host kept its address forever, which could leave the
  recreated service without one. It now counts as fenced once every gateway has applied the deletion.

The scenario also cuts a gateway and some hosts off from control alone, which is when the relay and
the checkpoint matter. Restores into a new control cluster are not simulated.

After both fixes 4,000 seeds pass, and the simulator catches three seeded bugs in the fence. It
misses a fourth in 2,000 seeds, a checkpoint without refusals, probably because a target nearly
always has its own view by then. That one first seemed caught, but only by the real misroute above.
`relayed_refusals_travel_in_the_checkpoint` covers it instead.

A longer run found one more misroute, in about one of 10,000 seeds (105915 and 111129 among them). A client waited at a
stale gateway while its service was deleted and purged, another service took the URL, and a backup brought the first
one back without it. The restored record had no refusals, and the gateway saw only the net change, so the client reached
the new instance. A service that a restore starts empty now refuses everything that an earlier map routed to it.
