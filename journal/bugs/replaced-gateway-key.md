# Revoking a gateway's replaced key ended the gateway

Found by an independent tester of the control plane, a model. After a reload with a new key, `key revoke` of the old one
reset every client.

**Cause.** Pooled connections to control kept the old key, and the gateway took their refusal for its own removal.

**Fix.** The client drops its pool when its key changes.

**Cost.** None.

**Test.** `test_issued_and_reloaded_keys_are_recorded`.
