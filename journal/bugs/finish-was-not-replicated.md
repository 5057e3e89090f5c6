# A finishing service had no replica, and lost its output without a quorum

Found by an independent tester of replicas, a model. A kill after `finish_service` truncated the result. Without a
quorum, the output waited until the finish timeout discarded it.

**Cause.** No checkpoint could represent a finish, so the holder waited for control to drop the replica.

**Fix.** A `Finish` record ends the snapshots, and checkpoints of tunnels and streams continue. Control keeps the
replica until the holder has drained and asks for the drop. A promoted replica delivers the output without a service.
The timeout does not run while the gate holds the output.

**Cost.** The replica lives until the output has drained. Close handlers do not run after such a failover.

**Test.** `test_finish_needs_no_quorum` and `test_replica_delivers_the_output_of_a_finished_holder`.
