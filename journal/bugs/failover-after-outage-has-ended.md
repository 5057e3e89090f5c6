# A holder was failed over 2 s after its outage had ended

**Found by** the simulator, in 1 of 7,000 fresh seeds, and read by a fixer, a model.

**Symptom.** Seed 40030154 with `--replicas --move-faults` fails P7. The replica is cut off from the private network for
4 s, and the holder's host for 1.6 s within that. Control promotes the replica 2 s after the host's return. The oracle
stops the run there. It was not shown on a cluster.

**Cause.** The holder deferred control's query until a gateway would acknowledge its ping, and none had when the query
expired. Why the acknowledgement took over 2 s was not traced.

**Fix.** The holder was [a source at its release](isolated-host-wins-in-move.md), whose pings skipped its finished links.
