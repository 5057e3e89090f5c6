# Replacing a PubSub's connection, and not its methods

Release 0.5.0 patched four methods of redis-py's `PubSub` in every ASGI program. Five bugs came from the ways in which those
differed from the library: a yield, the order of replies, a hidden reconnect, and messages that were withheld at the start.

| option | result |
|---|---|
| Repair the four methods. | Not built. Retries, health checks and renewed subscriptions are inside them, and differ between versions of the library. |
| Give the `PubSub` a connection object that reads from the shared subscriber (chosen). | Only `connect` and `aclose` are patched, to keep that object out of the pool. The library's code handles an error as it would any other. |
| Patch nothing without `allows_rollouts` (chosen too). | The image carries the real connection. |

The old comment said that every program must be patched, because only a rollout's target opts in. That is true of the first rollout
to the option. Such a source now looks for subscribed `PubSub` objects with `gc.get_referrers` when the rollout begins, and refuses.
A weak set of them would need a patched constructor.

A test runs seeded commands against redis-py and against the replacement, and compares all replies in order. It found two
differences in the first version, which reading had missed: see [the order of replies](bugs/redis-replies-overtake-messages.md).

Read timeouts of the pool are still not applied to a subscription, as in 0.5.0.
