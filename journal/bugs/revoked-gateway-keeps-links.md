# A revoked gateway kept its links

**Found by** an independent tester, a model.

**Symptom.** A gateway that was cut off from control, and so did not exit, still served clients, relayed a program's database connections and vetoed moves 20 s after `key revoke --force`.

**Cause.** Only handshakes checked the revoked keys, and the gateway stayed on the roster while an instance heard it.

**Fix.** The commit that revokes a gateway's newest key also expires it. An instance shuts down each link of a revoked key when the view arrives, and a sidecar checks the key at each read and write of an outbound link. The roster alone was rejected: a link names its incarnation itself, and a stolen older key has no roster entry. So revoking a gateway's older key now closes the links that it still has with that key, and the gateway dials again without a reset.

**Test.** `test_revoked_gateway_without_control_loses_its_links_and_learns_no_move`, `test_issued_and_reloaded_keys_are_recorded`, and `established_link_fails_once_its_gateway_is_revoked` in `splice-outbound`.
