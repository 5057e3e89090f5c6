# An unused key from a machine with a fast clock escaped a revocation of its name

Found by the fixer of keys, a model, as a remainder of its fix. The key was issued while the cluster was unreachable.

**Cause.** Such a key is recognized only by its issue time, which was later than control's time at the revocation.

**Fix.** `key revoke` sends its machine's time, and control uses the later one. That covers the usual case, in which the
machine with the authority also revokes. For two machines no fix is possible: a key issued 5 minutes before the
revocation by a clock that is 10 minutes fast has the same certificate as a valid one from 5 minutes after it, and `key
issue` and `init` are documented to need no cluster.

**Cost.** After a revocation from a fast clock, other machines can issue to that name only once their clocks have caught
up.

**Test.** `test_revocation_covers_an_unused_key_from_its_own_fast_clock`.

## The remainder, for two machines

"No fix is possible" held only for a decision by timestamps. A revocation now closes the name: control refuses each of its
keys that it has not recorded, until an operator runs `key admit`. Names that were never revoked keep offline issuance.

A first idea was to store the revocation with an infinite time. That breaks the merge of a backup, which orders two
revocations of one name by their times. So the times stay, and an admitted key gets the time of the revocation before it.

`splice init` replaces the operator's key at each run, so one revocation of `operator/admin` would have locked the operator out
at the next run. It therefore admits the new key with the previous one.

Two cases still trusted the time: a key that a restored cluster accepted before any node had told it of the revocation, and a
backup's key of a name that was revoked since. Both are now forgotten when the two meet, and so need an admission. Revoking them
instead would end a legitimate key that was issued during the recovery for good.

**Tests.** `test_revocation_covers_an_unused_key_from_a_fast_clock` replaces the test above, and revokes with a correct clock.
`test_new_key_of_a_revoked_name_works_after_its_admission`.
