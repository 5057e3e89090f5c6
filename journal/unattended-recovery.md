# Recovering without an operator

Release 0.1.0 left services down in five situations that need no human judgement.

## Hosts on which nothing starts

A host with a full disk holds no services, so it is always the least loaded. The scheduler avoided only the last failed
host, so two such hosts kept a crashed service down, and three aborted every move.

| option | result |
|---|---|
| Quarantine after some consecutive failures | Rejected. One bad command would quarantine the fleet. |
| Let the agent classify its failures | Rejected. A missing library and a bad argument are both an exit status. |
| Blame a host once the same restart or move succeeds elsewhere | Chosen. |

Blame needs a success, and a move has only three attempts. So a retry after a failed start goes to the host with the
most recent successful start, not to the least loaded. With 10 broken hosts of 12, each move in
`broken_hosts_fail_neither_moves_nor_restarts_and_are_quarantined` takes two attempts until all ten are in quarantine.

## A holder that gateways cannot reach

Its agent is live, so nothing looked wrong. Gateways now list the services that have clients and no answer. A takeover
would lose state that a move keeps, because the state travels between hosts, so the scheduler only ever moves such a holder.

A hung holder looks the same from a gateway, and its move would hold a slot in two hosts' budgets for good. Its heartbeats
prove nothing, since they come from another thread. We considered a new liveness report, but the roster acknowledgement
already comes from the event loop, also in programs built on 0.1.0. So the unreachable holder is sent a roster with a
higher version, and is moved only if it answers.

## A dead host's addresses

With a shared pool and one spare address, only one of a dead host's four services restarted. [Earlier](lost-source.md) we
refused to free such addresses, because a host that is only cut off may still answer ARP for them. That risk is a delay, as links
check identities. It is worth taking for a service that is down, and not for a move. So one address is reclaimed for
each waiting restart, and only while no other is free.

## A stopped gateway

Its silence looked like a partition, so fences waited for it. It now confirms its stop after its workers have ended.
Deleting its record would have been simpler, but the drain flag must survive a restart, and the documented
`gateway remove` after a stop must succeed.

## Slow crash loops

An instance that lived for 2 s reset the backoff, so one that crashed after 3 s was restarted at once forever. The limit is now 60 s, twice the
longest backoff. A longer one would cost availability and save few starts.
