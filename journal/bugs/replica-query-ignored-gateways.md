# Control chose between holder and replica without asking whom the gateways reach

Found by an independent tester of the core, a model. A holder that reached only control beat its replica, and a replica
that reached only control deposed a holder in a handler of 1 s. Clients were reset in both cases.

**Cause.** The first answer won, and only the event loop answered.

**Fix.** The holder's control thread defers an open query, and so does a holder whose ping no gateway answers. The
scheduler then decides by the gateways' reports. Waiting for those in every case would have added 3 s to the loss of a
replica.

**Cost.** A holder that dies just after a deferral is replaced 3 s later. It needs an SDK of this release.

**Test.** `test_instance_that_reaches_only_control_loses` and
`deferred_query_promotes_only_if_the_holder_is_unheard_and_not_busy`.
