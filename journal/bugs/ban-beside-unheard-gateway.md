# A ban was accepted beside gateways of 0.4.0 just after an election

**Found by** an independent tester, a model.

**Symptom.** `ban add` exited with 0, and the client was still served.

**Cause.** The check skipped each node that the new leader had not heard.

**Fix.** A node that counts as live but has not reported its release makes the call wait.

**Rejected or failed.** Waiting for silent nodes too: one dead host would block every ban. A gateway of 0.4.0 that returns gets no routes while a ban exists.

**Cost.** None.

**Test.** `test_new_leader_accepts_no_ban_before_it_has_heard_an_old_gateway`.
