# A revocation by name missed an unused key from the same second

Found by an independent tester of the control plane, a model. `key issue` and `key revoke` in one second left a key that
worked for good.

**Cause.** Certificates state whole seconds, and the revocation covered only earlier ones.

**Fix.** It covers the current second, and returns after that has ended. Its time never decreases, and is at least the
issue time of the caller's certificate. `key issue` uses the new key once, so that control revokes it by its id whatever
the clocks say. An earlier attempt relied on the time alone, and missed keys from a fast clock. That remains possible
for a key that is issued without reaching the cluster: its certificate is the same as that of a key issued after the
revocation.

**Cost.** A revocation by name takes 1 s. `key issue` takes 3 s if the cluster is unreachable.

**Test.** `revocation_covers_exactly_the_keys_issued_before_its_first_call` and
`test_issued_and_reloaded_keys_are_recorded`.
