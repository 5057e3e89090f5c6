# A revoked gateway learned each new private address from its peers

**Found by** an independent tester, a model.

**Symptom.** After `key revoke` and `gateway remove`, a gateway without control asked its former peers for holders, and dialled every new address.

**Cause.** A gateway answered any sender with the group's key, which never changes.

**Fix.** Queries and answers count only from the forwarding address of a registered gateway, and forwarded QUIC packets only from such an IP. A new key at each removal was rejected: the gateways that need answers are those without control, which would have only the old one. A forged source therefore still passes, although the answer goes to the real peer. The cost is that a gateway without control ignores a machine that has joined since, and that one without a forwarding address gets no answers.

**Test.** `test_revoked_gateway_without_control_loses_its_links_and_learns_no_move`.
