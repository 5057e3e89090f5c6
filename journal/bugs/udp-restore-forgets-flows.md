# A restore forgot every UDP flow

**Found by** an independent tester, a model.

**Symptom.** Within five minutes of a disaster restore, a player of a deleted match reached the port's next owner through a restarted or another gateway.

**Cause.** The restore dropped the backup's flow records, and a gateway renewed an open flow only every 300 s.

**Fix.** The restore keeps the records, and starts a [record epoch](../udp-owner-changes.md) in which gateways report all flows again. That costs one report entry for each flow.

**Test.** `udp_owner_simulation.rs` in `splice-map`.
