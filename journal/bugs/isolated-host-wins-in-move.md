# A host that kept only control during a move got the service

An independent tester, a model, cut one host off from the gateways and the other hosts during a replicated move. Clients stalled for 66 s and were reset.

| fault | cause | fix | stall now |
|---|---|---|---|
| The source's replica, just before the release | The release marks each link as finished, although the redirect waits behind the gate. Pings and keepalives skipped such links, so the healthy source looked isolated. | They use every link. | 1.2 s |
| The target, at its activation | It dropped its replica after a copy of 1 s. That counted as voluntary, so it skipped the ping to the gateways. | [No such timeout](../move-protection.md), and every answer needs the ping. | 4.3 s |
| A ready target's host dies before the grant | Only `grant_timeout_ms` applied, and no replica was rebuilt meanwhile. | The target is abandoned once its host is silent. | |

Control ignores a request for promotion from a target's replica until the move is complete. That replica now repeats it when the holder changes, or an isolated target could win the query first.

**Old seeds.** With only the first fix added to 0.4.0, the simulator's seeds 50020565 and 40030154 pass. So do five that failed with the prototype of the part reuse. The second is the holder that was failed over
2 s after an outage: it was a source at its release. Seed 50020515 was a fault of the simulator, which started a round while a query about a broken connection was open.

**Wrong guess.** A target that loses only the gateways seemed to keep its clients stalled until the partition ended. It is moved after 18 s, like any holder in that state.

**A late holder.** Control promotes a replica whose answer is 75 ms ahead of the holder's acknowledgement, and a replica could not show that it reaches a gateway. So an isolated replica won against a holder whose
path to control was late at that moment, as in 2 of 6,000 simulated rounds. One of those two was a repeated query, in which the replica now waits 300 ms more. Doing so for 2 s after any query made 3 of 600 seeds miss the
deadline of a real failover. The complete fix is that [the gateways dial the replica](../replica-probes.md) during the query.
