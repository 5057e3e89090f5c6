# A new, empty control cluster reset every client before the restore could run

Found by an independent tester of the operator's tools, a model. The gateway closed its clients within 10 ms, and a
restarted agent killed its holders.

**Cause.** Both registered again, and accepted the empty map.

**Fix.** They ignore the map of another cluster until its version shows a restore. Control also tells no gateway with a
later version to register.
A cluster that has never had a service stops no instance. Its id is drawn at its first start, because a first attempt
missed a cluster that was installed again from the same directory.

**Cost.** To abandon a cluster and keep its nodes, restart the gateways and stop the instances.

**Test.** `test_empty_control_cluster_stops_nothing_before_its_restore`.
