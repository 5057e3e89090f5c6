# An update, or the move of an unreachable holder, deployed a failed build

Found by a fixer of rollouts, a model, by comparing the code with P7. Only a rollout may deploy a failed build again.

**Cause.** An update applied at once to a service that could not start, whatever its revision. The move of an
unreachable holder was treated like that of a terminating one, although its state is safe where it is.

**Fix.** That revision stays pending, and `rollout start` applies it at once. That move is refused. The restart after a crash
and the move after SIGTERM remained, because no fix seemed possible. They are now [withheld](../failed-programs.md).

**Cost.** An unreachable holder stays unreachable until the program is replaced or rolled out.

**Test.** `terminating_holder_waits_for_a_host_with_its_program` and
`only_a_rollout_deploys_a_failed_revision_to_a_service_that_cannot_start`.
