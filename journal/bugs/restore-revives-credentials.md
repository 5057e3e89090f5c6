# A restore undid revocations that the same cluster had acknowledged

Found by an independent tester of the control plane, a model. The revoked join token of a deleted service worked after
its restore. So did a key whose name had been revoked in a new cluster before the restore.

**Cause.** Only the service's record knew its tokens, and a key that the backup listed as active was exempt from
revocation by time.

**Fix.** The key registry keeps the hashes of revoked tokens, and agents keep a copy. A restore revokes the keys that
only the backup has if their name was revoked since.

**Cost.** 32 bytes of the map for each revoked token.

**Test.** `restore_revives_no_token_or_key_that_this_cluster_has_revoked`.
