# An inventory above 8 MiB blocked an adoption

Found by an independent tester of the control plane, a model. A restore of 50,000 services never finished.

**Cause.** Inventories had the limit of ordinary bodies. Each restored URL was also compared with every restored
service that had no holder.

**Fix.** They have that of a backup. An index holds only the services that have lost a URL.

**Cost.** None.

**Test.** `inventory_may_exceed_the_limit_of_other_bodies`.
