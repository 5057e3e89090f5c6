# The dashboard served a revoked key during a restore

Found by an independent tester of the restore fixes, a model. The overview answered 200 while the API answered 503.

**Cause.** It did not wait for the nodes to list the revoked keys.

**Fix.** It makes the same check as the API.

**Cost.** The overview waits as the API does, also with a session, which a lost revocation may have ended.

**Test.** `test_dashboard_waits_for_the_revocations_of_a_restore`.
