# A holder was failed over 2 s after its outage had ended

**Found by** the simulator, in 1 of 7,000 fresh seeds, and read by a fixer, a model.

**Symptom.** Seed 40030154 with `--replicas --move-faults` fails P7. The replica is cut off from the private network for
4 s, and the holder's host for 1.6 s within that. Control promotes the replica 2 s after the host's return. The oracle
stops the run there. It was not shown on a cluster.

**Cause.** The holder deferred control's query until a gateway would acknowledge its ping, and none had when the query
expired. Why the acknowledgement took over 2 s was not traced.

**Fix.** None, and none was attempted. The replica is in sync, so the failover should lose nothing.

**Cost.** None.

**Test.** The third case of `tests/known_bugs/scripts/late_acknowledgement_deposes_holder.py`, which is expected to
fail.
