# A restore dropped a reshuffle policy that named a deleted service

Found by an independent tester of the operator's tools, a model. The remaining service no longer moved.

**Cause.** The restore validated the names as for a new policy.

**Fix.** Only a request to set the policy validates them. A halt of the policy is restored too.

**Cost.** None.

**Test.** `policy_continues_if_it_is_newer_or_names_a_deleted_service`.
