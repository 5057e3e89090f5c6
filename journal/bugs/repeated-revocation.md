# A repeated revocation or change of members acted again despite its idempotency key

Found by an independent tester of the control plane, a model. The repetition revoked the user's new key, or removed a
node that had been added again.

**Cause.** A revocation contains the time of the call, so it was sent without the key. Changes of members are no
commands of the map.

**Fix.** The digest of a revocation leaves out the time. A change of members records its result under the key, and only
an interrupted removal continues.

**Cost.** None.

**Test.** `revocation_covers_exactly_the_keys_issued_before_its_first_call` and
`repeated_change_of_members_has_no_further_effect`.
