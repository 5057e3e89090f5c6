# Agents deleted services' files while a new control cluster waited for its restore

A reader of the journal, a model, suspected it. It takes an empty cluster that serves for `deleted_service_retention_s`, a day by default.

**Cause.** Control called every service deleted that it did not list, except during an adoption.

**Fix.** A cluster that has never had a service and has restored no backup calls none deleted.

**Cost.** None.

**Test.** `new_cluster_calls_no_service_deleted_until_it_has_had_one`.
