# A holder that was cut off from control waited for a replica that control had dropped

An independent tester of the known limits, a model, got no reply for the whole partition after the replica's death, `--replicas 0`, a move beside a
syncing replica, or the sync timeout.

**Cause.** Only control's view opened the gate.

**Fix.** Gateways relay the dropped epoch with the holder's id, both from one map version. A gated holder reads the first two messages of
each new link to find it, without delivering anything. A replica that stops also tells its holder itself. One mechanism covers every cause
of a drop, so `--replicas 0` still applies at once.

**Cost.** Each gateway dials the holder once for each drop that is not repaired within 250 ms. The stall is about 500 ms.

**No fix is possible** without a quorum. To the holder and its gateways, a dead replica looks exactly like a partition behind which a
quorum has promoted that replica for another gateway. Continuing would give two holders.

**Tests.** `test_holder_learns_that_its_replica_is_dropped`, and the simulator's "relayed drops".
