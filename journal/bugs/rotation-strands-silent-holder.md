# A rotation of the authority by the manual stranded a holder that was cut off or paused

**Found by** an independent tester of the operator's tools, a model. The metric was 0, so the operator ran `finish`. The holder could
then never reach control or move, and its SIGTERM lost the service.

**Cause.** `splice_control_old_issuer_connections` counted only open connections.

**Fix.** While `ca.pem` has two roots, each control node tells the leader every second which instances have its issuer. The leader
adds every other holder and replica of the map to the metric, and logs their services. An instance counts from 5 s after its launch,
so that moves do not keep the metric above 0.

`splice status` also lists a holder without an agent that does not reach control.

**Cost.** One new request between control nodes, only during a rotation and once all of them are upgraded. A dead holder that
nothing replaces keeps the metric above 0. An operator who runs `finish` regardless still strands a live one.

**Tests.** `test_rotation_waits_for_a_holder_without_a_connection` and `holder_that_does_not_reach_control_is_a_problem`.
