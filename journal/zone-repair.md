# Repair after the loss of a zone

## Problem

A lost zone takes one copy of two services in three. Three things slowed their repair:

- A replica went to the host with the fewest instances outside its holder's zone. For 1.5 s a dead zone's hosts count as reliable, so
  they got replicas, which were abandoned only after another second.
- Replicas started in the order of their service ids, beside a reshuffle's moves.
- Each choice compared every host. In a profile of 0.4.0 at 40,000 services, that was 57% of the planning after a zone's loss.
  Counting hosts for each gateway's report of silent holders was 54% after the loss of a third of the hosts.

## Choices

| question | choice | rejected |
|---|---|---|
| Which hosts may be dead? | Those in the zone of the service's failed host that have not been heard since the service lost its protection. | Avoiding the whole zone would also skew the repair after the loss of one host. |
| May a replica fall back to its holder's zone? | No, unless the cluster has one zone. | `in_sync` would no longer mean that a zone can be lost. |
| A replica from before the second zone | A rebalancing move replaces it. | Dropping it leaves the service unprotected meanwhile. |
| Optional moves | They wait while a replica waits for a budget, for at most half of their timeout. | Without that bound, one replica that never syncs would stop the reshuffle policy. |
| The index | The hosts of each zone in order, and the zones in the order of their first hosts. | One list of hosts skips a third of them for each replica after an empty zone returns. One list for each zone visits every zone, and by default every machine is one. |

I first built the last of those, and noticed the default only when I wrote the manual.
