# One policy for deciding that a holder is lost

## Problem

Release 0.1.0 destroyed healthy services in three network faults, each in the namespace lab with default timeouts
except where stated.

| fault | loss | cause |
|---|---|---|
| All 20 hosts cut off for 9 s, four times | 20 of 160 holders | The timeout was 15 s while most hosts were silent. When the eleventh returned it fell to 3 s, which had long passed for the rest. |
| All hosts cut off for 22 s | Every service | Nothing asked whether a replacement could start. |
| Gateways cut off from control for longer than their removal timeout | Every connection | Expiry makes instances refuse a gateway, although its links were fine. |

Reading the code for more of the kind found three others. A holder that was isolated together with a gateway was
fenced, although the fence could not finish before the partition healed. An active target was fenced 1 s after its
source's exit if it was cut off from control, even while gateways heard it. And a holder that returned while its target
was being queried was fenced all the same.

## Options for holders

| option | result |
|---|---|
| Longer timeouts | Not built. Every real crash would pay, and a longer partition loses the same state. |
| A rule for each of the six cases | Not built. The timeouts of holders and of queries were separate paths already, and that is how the fifth case arose. |
| One timer per service that runs only while the evidence holds, then a check that a takeover would help | Chosen. See `scheduler/loss.rs`. |

The timer is compared with the time of the witnesses' latest reports, not with the leader's clock. A gateway that has
just died therefore cannot vouch for seconds that it did not see. That adds up to one heartbeat, 0.5 s.

Two nodes of one role that fall silent within 3 s count as an outage. A majority, as before, misses one rack's switch.
The price is that two hosts that really die together are replaced after 18 s instead of 6 s. A host with a gateway is no
outage, because that is the case for the [fence command](fence-command.md).

Restarting every timer whenever any node returns is simpler, but in a fleet of 600 hosts two flapping ones would then
prevent all takeovers. So a return restarts only the timers of holders that fell silent no earlier than about that node, and
those that are already waiting.

Not fencing while a gateway is silent has a cost. Clients of a dead holder on the other gateways now wait for the tunnel
timeout instead of being reset after 6 s. They had nothing to reconnect to, so we accept that.

## Options for gateways

Expiry is useful only before a host dies, because the holder must acknowledge it.

| option | result |
|---|---|
| Never expire | Rejected. One crashed gateway would block every later takeover. |
| Expire when a takeover is blocked | Rejected. The holder is gone by then, so a timeout would decide who holds the service. |
| Expire only while another gateway reports | Not enough. It covers the observed fault, but not one gateway that is cut off alone. |
| That, and ask the instances which gateways they hear | Chosen. |

The question is a republished roster, which every instance already answers, so it costs what one gateway registration
costs, every 100 s while a gateway is silent. A gateway without clients has no links, so one with a stale map dials eight holders.

`gateway remove` asks the same question about a silent gateway. Its last number of clients would not do: a dead gateway has one too,
and its removal must need no `--force`.

## Evidence

The simulator's oracle, `loss_oracle.rs`, sees the injected faults and not the heartbeats. Each of four seeded bugs fails it
within 2,000 seeds: ignoring gateways that hear the holder, ignoring blockers, treating an outage as a crash, and
reclaiming no address. A unit test fences an active target that only gateways hear, and expects the oracle to object.

With outages as rare as a twentieth of the other faults, 4,000 seeds had only 22 fences of a live holder. Drawing them by
simulated time raised that to 30 in 2,000.

Its first failure was the simulator's own: its gateway counted answers on a standby link as the holder's, so a dead source
stayed "heard". No earlier run had noticed, because every host returned in the end.

Beyond the first 2,000 seeds it found two faults in the new policy. A pending target counted as proof that a replacement could
start until its host was marked silent, so a holder was fenced as a second outage began (seed 9,234). And starts that failed only because
their hosts were cut off put those hosts in quarantine, which then blocked a takeover for 30 s (seed 12,471). A host's
silence or return now clears that blame.

Seed 43,062 was the oracle's mistake: it refused to count the host of an active target that was cut off alone, although that host's
agent was live and could start the replacement.

## A threshold that follows the fleet

In a run with 600 hosts, three died about 10 s apart, beside a 12 s loss of the quorum and a gateway's restart. Their services were
down for about 40 s. A new leader cannot know when a node fell silent, so the deaths looked simultaneous, and two were an outage.

| threshold | result |
|---|---|
| 1% of the nodes | Not built. It stays at 2 up to 200 hosts. |
| Half the square root of the number of machines | Not built. 600 agents on 30 machines would still need only 2. |
| Half the square root of the number of nodes, on at least two machines | Chosen, together with the next row |
| A whole failure domain of at least two machines | Otherwise a small rack's switch would cost its state after 6 s. |

We replayed it on loopback with 100 agents and 4 gateways, once for each build. Hosts died at 0, 10 and 20 s, the quorum was lost from 2 to about 14.6 s,
and a gateway was down from 11 to 16 s. Release 0.2.0 fenced the three holders at 33.0, 33.0 and 26.2 s, and this build at 21.1, 21.1 and 26.2 s.

The timeouts still start again after an election, so a host that died 5 s before the quorum was lost needs another 3 s after it
returns, and one that was not yet marked silent needs 6.5 s. Counting the unobserved time would save that, but the network may return together with the quorum.

That run also quarantined three healthy hosts, which the replay did not. Reading the code found a way, and a test of the map
confirmed it. A start on a silent host was blamed on that host, and its return cleared the blame only for instances that it still
listed. An agent that reported the exit first was quarantined. A silent host now gets no blame in the first place.

## Timers that outlast an election

A takeover should need 7 s, plus the time without a quorum or a gateway. The restarts above cost up to 3 s more for an election,
and again for a gateway's restart.

| option | result |
|---|---|
| Count the time without a quorum | Not built. If the network returns with the quorum, a holder is fenced before its links do. |
| Store each timer in the map, and pause it | Not built. It has the same fault for a timer that had nearly expired. |
| Each gateway times a holder's silence, but only while another holder answers and none returns | Chosen. See `silence_timers.rs`. |

The leader's own timer is unchanged. The gateways' timers replace it if half of them show both timeouts, no other has heard the holder for
`holder_timeout_ms`, the leader has observed for that long, there is no outage, and no node has just returned. A new gateway process is no return.

The first version met the 7 s in every test of the map, and passed 10,000 seeds, but a review of the code found that it broke P7.

| defect | correction |
|---|---|
| A host that the old leader had marked silent got 0.5 s under the new one. The old leader may have heard the holder itself until the election. | Always 3 s. Storing the last heartbeat in the map was not built: the last one before an election cannot commit. |
| 1 s of silence sufficed at a gateway that had just heard the holder, if half of them showed 6 s. | Its own timer, or its reports to this leader, must cover 3 s. |
| Older than that: an answer between two accepted heartbeats was never reported if its link had failed, or 2.5 s had passed. | The gateway lists the holder until a control node accepts such a heartbeat. |

Real processes then showed that the timers rarely counted. A follower dropped the field when it forwarded a heartbeat, so every gateway had to
talk to the leader. Neither the map's tests nor the simulator forward heartbeats.

The replay had 100 agents, 4 gateways and 12 services with a client on each gateway, in the dev profile at a load average of 30 to 95. Hosts died at 0, 10
and 20 s, two control nodes were down for 12 s, and a gateway from 11 to 16 s. Each figure is the time from a death to the first reply, less the time
without a quorum or that gateway, for three runs. No other service was replaced, and no host was quarantined.

| quorum lost at | forwarded | first host, s | second host, s | third host, s |
|---|---|---|---|---|
| 2 s | No | 5.4, 7.2, 7.4 | 3.4, 5.2, 5.5 | 6.9, 5.9, 7.0 |
| 2 s | Yes | 5.9, 5.6, 5.9 | 4.0, 3.6, 3.9 | 6.8, 6.9, 6.8 |
| 5 s | No | 8.1, 8.3, 8.3 | 3.8, 6.8, 6.8 | 6.7, 6.3, 6.3 |
| 5 s | Yes | **8.1, 8.3, 8.1** | 3.3, 3.4, 3.9 | 6.3, 6.4, 6.9 |

So the 7 s are missed if the quorum is lost about 3.5 to 6 s after the death. By that sum the worst case is about 9.5 s, which we accept for P7.

The old delays remain if the dead host had a gateway's only holders with clients, during a gateway's upgrade, and with a gateway of release 0.2.0.
They also remain for a service that had clients on fewer than half of the gateways.

## A promotion that could become a takeover

With a replica in sync, the scheduler skipped the checks of gateways and capacity, and proposed the holder's loss, which the map turned into a promotion.
If the replica's exit committed first, the same proposal fenced a holder that might return, although no replacement could start. The simulator's oracle
objected to the proposal (`--replicas --seed 7000584`). A promotion is now a decision of its own, which does nothing without that replica. For it the oracle
checks the silence, the outage and that the replica is live.
