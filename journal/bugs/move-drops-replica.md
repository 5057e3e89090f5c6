# One host's death around a move destroyed a replicated service

An independent tester of the known limits, a model, killed the holder's host while a target started, just after a move or readdress, and
during a reshuffle, and killed a target at its activation. Each time services restarted empty. A tester of the core, also a model, lost
one to SIGTERM alone, because each aborted move dropped the replica again.

**Cause.** Admission dropped the replica, and only an idle service got a new one.

**Fix.** A readdress keeps the replica. A source keeps its replica until that has stored the release, and a target relays the move's
records to a replica of its own before it stages. [checkpoint.md](../../docs/contributing/checkpoint.md#replicas) has the steps.

A model-checked proposal was simplified in three ways:

- Target and replica have independent sets of dirty parts, in Rust, Python and TypeScript. With one set, an aborted pause could lose a part.
- The source names the target's replica in the transfer, so the target needs no view from control.
- A target whose copy takes over 1 s asks for an ordinary drop. A size limit alone would miss slow serializers.

`Checkpoint` may overlap `Drain`, because a drain hook can wait for clients, whose replies need checkpoints.

A tester of this fix, a model, found that a program with a per-host lock then needed 60 s to move between two hosts, because each new instance
waited for the old one on its host. Each replica is now given up after 5 s of that.

**Cost.** Four processes and addresses in a move instead of two, and three copies of the state instead of two. The stall gains two round
trips and one whole copy, at most 1 s. [replicas.md](../../docs/replicas.md#moves) lists the moves that stay unprotected.

A target without a replica that dies at its activation was [fixed later](unreplicated-target-death.md).

**Tests.** `tests/faults/test_protected_moves.py`, and `splice-sim --replicas --move-faults` with four seeded bugs.
