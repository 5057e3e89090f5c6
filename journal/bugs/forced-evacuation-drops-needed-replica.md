# A forced evacuation dropped a replica that its holder still needed

Found by an independent tester of the operator's tools, a model. For a hung holder, a later `service restart` then lost the state, without `--discard-state`.
A holder with the library of release 0.3.0 that was cut off from control stalled its clients for over 75 s, which that release did not do.

**Cause.** [After 10 s without an answer](evacuation-waited-for-hung-holder.md), force dropped every replica. A hung holder's has the only state that can be recovered,
and the old library cannot learn of a drop from a gateway.

**Fix.** In both cases the evacuation fails after those 10 s with the reason, and keeps the replica. While a holder's health check is overdue, it first waits for that verdict.

**Cost.** The operator must restart the hung service, or heal the partition, and repeat the evacuation.

**Test.** `forced_evacuation_keeps_the_replica_of_a_hung_holder_or_an_old_library`.
