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
