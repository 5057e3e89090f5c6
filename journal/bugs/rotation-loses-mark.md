# After a rotation of the authority, a control node's restart counted as a reboot

Found by an independent tester of the control plane and another of the operator's tools, a model. With one node down,
the quorum did not return after the restart of another.

**Cause.** The name of the high-water mark derives from the intermediate's key.

**Fix.** A node that finds no mark looks for one of its disk's history under another name. That also covers a restart
without a reload, and marks of release 0.3.0.

**Cost.** None.

**Test.** `test_rotation_keeps_revocations_and_the_evidence_for_a_disk`.
