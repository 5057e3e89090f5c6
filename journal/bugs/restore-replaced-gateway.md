# A restored service waited for a gateway that had been replaced long before

Found by an independent tester of the control plane, a model. It never started.

**Cause.** Replaced incarnations were pruned only at a gateway's next registration.

**Fix.** A restore prunes them in the map and in the backup.

**Cost.** None.

**Test.** `restored_service_waits_for_no_gateway_that_was_replaced_earlier`.
