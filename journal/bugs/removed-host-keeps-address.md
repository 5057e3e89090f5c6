# `host remove` freed a shared address that stayed on the removed host

Found by an independent tester of the core, a model. A source was still redirecting a crashed gateway when its agent was stopped. Control then gave its
address to another host.

**Cause.** An earlier fix let the removal ignore such a source. An evacuation ends its redirect in a shared pool, but a plain move does not.

**Fix.** The removal ignores the source only if no other host has the same pool.

**Cost.** As in release 0.3.0, the removal is refused until the agent has reported that exit, or the operator uses force.

**Test.** `host_with_an_address_of_a_shared_pool_is_not_removed`.
