# An update, or the move of an unreachable holder, deployed a failed build

Found by a fixer of rollouts, a model, by comparing the code with P7. Only a rollout may deploy a failed build again.

**Cause.** An update applied at once to a service that could not start, whatever its revision. The move of an
unreachable holder was treated like that of a terminating one, although its state is safe where it is.

**Fix.** That revision stays pending, and `rollout start` applies it at once. That move is refused. Two cases remain if
the failed program has overwritten the old one: the restart after a crash, and the move after SIGTERM. No fix is
possible there, because the host has no other build. Refusing it would leave the service down, or lose its state for
certain.

**Cost.** An unreachable holder stays unreachable until the program is replaced or rolled out.

**Test.** `only_a_terminating_holder_moves_to_a_failed_program` and
`only_a_rollout_deploys_a_failed_revision_to_a_service_that_cannot_start`.
