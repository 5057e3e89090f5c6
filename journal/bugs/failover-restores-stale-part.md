# A failover right after a move restored a stale part

Found by an independent tester, a model. A service declared `has_stable_parts`, although its `restore` changed a part. A client saw intact state after
the move, and corrupt state after the failover, in 15 of 15 runs.

**Cause.** The declaration let the target's output leave before it had compared its parts with the replica's again.

**Fix.** The target compares every part before its first output, and the declaration has no effect. The method stays, so programs compile.

| rejected option | why |
|---|---|
| Refuse a promotion until the comparison has ended | A crash in those seconds would lose the state of a service whose declaration is right. |
| Let the replica repeat `restore` with the move's snapshot | It needs a deterministic `restore`, which is another unchecked declaration. |
| Ignore the declaration after the first mismatch | The first mismatch is the bug. |

**Cost.** The stall of a replicated move again grows by 0.4 ms per MB of parts. [The runs](../replicated-move-stall.md) from before and after the declaration
gave a p99 of 202 to 264 ms against 27 to 47 ms at 512 MB, and 40 to 49 ms against 21 to 60 ms at 64 MB. They were not repeated.

**Test.** `test_failover_right_after_a_move_restores_a_part_that_was_wrongly_declared_stable`, in `tests/test_move_protection.py`. It waited for the repair before.
The two seeded bugs and the test kit's check of the declaration are deleted with its code.
