# The removal of a control node missed a key that it had got by a reload

Found by an independent tester of the control plane, a model. `member add` accepted the removed node with that key.

**Cause.** A node recorded its key only at its start.

**Fix.** It does so after each reload too.

**Cost.** None.

**Test.** `test_issued_and_reloaded_keys_are_recorded`.
