# A restore into a new cluster gave a newer service's clients to a deleted one

Found by an independent tester of the operator's tools, a model. The deleted service on `/game/eu` returned in front of
a newer one on `/game`.

**Cause.** Only a restore into a running cluster checked for that.

**Fix.** The adoption makes the same check, which now also covers a newer URL of an older service.

**Cost.** None.

**Test.** `deleted_service_takes_no_clients_of_a_newer_url`.
