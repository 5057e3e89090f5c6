# Moves of services without agents ignored `max_active_moves` and `max_moves_per_gateway`

Found by a fixer of the scheduler, a model, by reading. A reshuffle of external services started every move at once.

**Cause.** A join admits its move when the map applies it, and the map did not know the leader's settings.

**Fix.** The leader commits the two budgets when they differ from the map's, and a join gets `no_vacancy` beyond them. A
holder that got SIGTERM is exempt, because it would lose its state in the queue.

**Cost.** A reshuffle of over 512 external services takes longer.

**Test.** `join_respects_the_budgets_of_the_fleet_and_the_gateways`.
