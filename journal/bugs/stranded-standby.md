# A waiting standby missed new control nodes and a new authority

Found by an independent tester of the control plane and another of the operator's tools, a model. The holder's next
SIGTERM found no target, and lost the state.

**Cause.** A standby has no watch, and read its addresses and roots once.

**Fix.** Each `no_vacancy` names the members, and the standby resolves its names and reads its roots every 5 s.

**Cost.** None.

**Test.** `test_standby_follows_new_members_and_a_new_authority`.
