# A replica must show that a gateway reaches it

## Problem

Control promoted a replica whose answer came 75 ms before the holder's acknowledgement. An answer proved only that the replica reaches control. So a replica on a host that
had lost everything else [beat a healthy holder](bugs/isolated-host-wins-in-move.md) whose path to control was late, in 2 of 6,000 simulated rounds. Clients then stalled until the
partition ended, or were reset after 60 s. Within those 75 ms such a holder looks like a dead one, so the evidence must come from the replica's side.

## Options

| option | result |
|---|---|
| Wait 150 ms | 6 of 300 seeds missed the bound on a real failover, and any finite wait leaves the race. |
| Always wait for the gateways' reports on the holder | Not built. A gateway needs 3 s to tell that a holder is silent, against about 0.4 s for a failover. |
| The replica dials a gateway's outbound port | Not built. Clients need the other direction, and a firewall may block this one in a healthy cluster. |
| Gateways dial the replica, and report that in a heartbeat | Not built. The scheduler would then decide each promotion, which adds a heartbeat and a commit to every failover. |
| Gateways dial the replica during the query, and the replica answers only after such a handshake | Chosen. The dial runs within the 75 ms that the replica waits anyway, and its answer still promotes it in one commit. |

The probe is an empty relay of refusals, which replicas of release 0.4.0 accept too. A gateway starts it when its view names the replica, and repeats it every 200 ms.

A restored replica without a probe defers the query, as a holder without gateways does. The scheduler then waits 3 s for the gateways' reports. It drops the replica if one hears the holder,
and otherwise promotes it, because that replica has the only copy. A probe that arrives meanwhile promotes it at once.

## Costs and limits

- Each query costs one TLS handshake for each gateway of the group.
- A failover that no gateway with control can witness takes 3 s longer. A gateway without control needs 6 s to give up a dead host's link anyway.
- A group with a gateway of release 0.4.0 keeps the old rule, because that gateway may be the only one that reaches the replica.
- A late holder still loses to a replica that gateways reach. That costs one failover, and no client.
- We did not time the failover on a cluster. The simulator's bounds on it are unchanged, and hold.

## Checks

`isolated_replica_replaces_only_a_holder_that_no_gateway_hears` in the simulator, and `test_isolated_replica_does_not_replace_a_holder_without_control` in the lab.

The change exposed two faults of the simulator. The test of the zone oracle cut off every gateway before the failover, which now delays that.
And one seed drew three outages of 25 s in a row, which together exceed the timeout of a tunnel.
