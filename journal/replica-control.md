# Choosing between a holder and its replica

## Problem

A takeover needs 6 s of evidence, because it destroys state. A failover should stall clients for under 500 ms, so it must act on
300 ms of silence between two instances, which is often wrong. The log makes either choice safe, since dropping and promoting take the same record. But
the wrong choice keeps an instance that nobody can reach, and stops the only other copy.

## Who decides

| option | result |
|---|---|
| Commit each request as it arrives | Not built. A host that can send but not receive hears no peer, so it always asks first, and wins. |
| A round trip with the holder, and a promotion if it does not answer | Not built. With a dead replica and a slow holder, it promotes the dead one. |
| The holder stops its heartbeats when it asks, so that a live replica asks too | Not built. It takes 200 + 300 ms before any commit. |
| Either request opens a query in both views, and an answer decides | Chosen. It costs a second commit, and proves the watch stream on which the winner depends. |

The holder's answer drops the replica at once. The replica's answer promotes it at once if it had asked, and otherwise after 1 s (100 ms until a [congested fleet](replica-data-path.md#timeouts-under-congestion) ran), in which a healthy holder
wins. If both reach control but not each other, the holder wins, because it asks first. That is the wrong choice if gateways cannot reach it either.

The replica is not in the route. Gateways follow a promotion like a move whose grant they missed, so a rebuild costs them nothing.
A hung holder is not replaced: its replica would run the same input, and a handler that is only slow would never finish.

## When a control node fails too

Three limits that protect control from 4,000 idle instances stood in the way: retries as rare as every 2 s, an instance's watch that leaves a silent node after 2 to 4 s,
and a gateway's after 2 s. Lowering them for all would bring back the overload that they prevent. Instead, a failover's report lifts the limit on retries for 3 s, once
in an outage, and opens a second watch if the first is silent for 300 ms. Gateways are few, so theirs always waits only 1.3 s. We did not measure the three changes apart.

## Figures

These are from debug builds on a 32-core machine at a load average of 50 to 110, with 20,000 descriptors per process. Each is the time from the fault until every
client of one gateway had a reply to a later request, in one run of each cell of `tests/faults/test_replicas.py`. Clients send every 50 ms on average.

| fault | alone, s | with the leader killed, paused or cut off, s |
|---|---|---|
| The holder's host is killed, paused, or cut off in one or both directions | 0.33 to 0.38 | 1.06 to 1.50 |
| The replica's host | 0.12 to 0.25 | 1.02 to 1.45 |
| The holder's process is killed | 0.13 | 1.11 to 1.35 |

A second run, at a load average of up to 140, had maxima of 0.81 s alone and 1.69 s with the leader.

With 240 replicated services on 6 hosts, three hosts were paused in turn. Their 40, 46 and 58 replicas were active after at most 414, 447 and 413 ms, and every service was protected
again after 0.9, 1.1 and 1.2 s. No run had 4,000 real services. In the map alone, with 4,000 on 30 hosts,
one host's 133 promotions and 134 drops took 9 ms to apply, and the next plan 2 ms.

## Placement

Hosts are ranked for moves by the load of their holders, to which a replica adds nothing, so that rank would send every replica to one host. Replicas go by the number of instances.
A dead host counts as live for 3 s, which is the whole time allowed for a rebuild. So a service avoids the hosts on which it has just lost an instance.

Requiring another failure domain would leave a cluster on one machine without replicas. Falling back whenever the other domains are full would
hide a loss of protection. So the requirement is waived only if no registered host has another domain.

## Releasing a replica for a move

A replica must not coexist with a granted move. But if the holder has died unnoticed, dropping the replica destroys the only copy.

| option | result |
|---|---|
| Drop it in the admission's commit, if the holder's agent was heard in the last second | The first version. A move of a holder that had just been paused lost the state on a real cluster, two times of two. |
| Drop it at the grant | Not built. The target's readiness says nothing about the source, so the window only shifts. |
| Ask the holder before the admission | Not built. The queries would need budgets of their own, or a reshuffle would drop every replica at once. |
| The admission opens a query, the holder's answer drops the replica, and the grant waits for that | Chosen. The round trip overlaps the target's start. A promotion requeues the move. |

The replica's answer to such a query counts for nothing, or a slow holder would be deposed. A report of a loss replaces the query with a new one.
An eviction for capacity and an evacuation of the replica's host ask in the same way.

## Mistakes

- A restore removed the backup's replica from the record after adopting the gateways' later route. If that replica had been promoted meanwhile, the service restarted empty.
  The fault matrix found it, and the map's own restore test had not, because it had no failover after its backup.
- The replica's timers were at first missing from the correction for clock steps.
- A restore took `replicas` from the backup alone, so a service that was created or updated later came back unprotected, and nothing showed it. The holder's answer now has the request.
