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

## Results

`workloads/zone-loss.toml`, release build, one run each. Other jobs kept the 32 cores at a load average of 130 to 190, and the
generator's lag made three runs invalid. No run had an unexcused reset, a wrong byte or a needless failover.

| fault, seed | valid | failover p99 | unprotected | from first retry, p99 |
|---|---|---|---|---|
| Crash, 1 | yes | 1,483 ms | 7.5 s | 94 ms |
| Crash, 2 | no | 1,573 ms | 5.9 s | 217 ms |
| Crash, 3 | no | 1,819 ms | 7.3 s | 424 ms |
| Pause, 1, first run | yes | not measured | 6.9 s | 72 ms |
| Pause, 1, second run | no | 1,384 ms | 6.7 s | 104 ms |

The goal for the failover is 1,500 ms, of which the election takes 900 to 1,200. In a debug build with 12 services, the fence command had the
unreplicated ones serving after 21.6 s.

The first pause read as a failover of 30.7 s, because the figure included messages from the paused gateways' clients. That run also failed
gate 5, with two messages that arrived over 2 s after the pause. The second had none, and the cause is unknown. A gateway's pause on
loopback has that effect on TCP clients that fill their socket, so the report now describes the first such message.

While the zone was down, the instances' memory rose from 15 to 25 GB. My guess is
 the sources that keep redirecting for the silent gateways.

The map and the scheduler alone, with 20,000 replicated services on 3,000 hosts and without Raft, in one run each at raised priority:

| loss | last promotion | all protected | longest plan |
|---|---|---|---|
| One of three zones, with an election | 4.3 s | 8.6 s | 226 ms |
| A third of the hosts, each its own zone | 2.1 s | 20.1 s, with 2,209 takeovers | 349 ms |

Release 0.4.0 needed 36 s for the second on another machine. I did not measure each change by itself. The choice of hosts has left the
profile. What remains is proportional to gateways times silent services: the status takes 120 to 170 ms, and lists a problem for each pair.
