# A rotation of the authority made a revoked, unused key valid again

Found by an independent tester of routing and durability, a model. The certificate that `rotate-ca switch` wrote for the
key could read the backup.

**Cause.** An unused key is revoked by its issue time, and the step gave every key a new one.

**Fix.** The new certificate keeps the issue time.

**Cost.** None.

**Test.** `test_rotation_keeps_revocations_and_the_evidence_for_a_disk`.
