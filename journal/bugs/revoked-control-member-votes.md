# Revoking a control member's key had no effect

**Found by** an independent tester, a model.

**Symptom.** `key revoke control/NAME` succeeded, but the node kept voting and stored later secrets.

**Cause.** A member without a key counts as one whose removal is in progress, and the leader replicates to every member.

**Fix.** The command refuses a member's key in use, and names `member remove`. Removing the member from within the revocation was rejected, because that changes the quorum, and has checks of its own. A member whose key release 0.5.0 has revoked still needs that removal.

**Test.** `test_key_of_a_control_member_is_revoked_only_by_its_removal`.
