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

## What a second tester found in this design

- A reset removes a reader's topics, and only readers with a topic were woken after a pause or a startup. The listener then stayed silent for good. All readers are woken now. Waking alone was wrong too: a standby then repeated about 50 messages that the holder had handled, so a reset also clears those.
- Unread messages of a former channel refused every rollout while their endpoint lived. They no longer do while that endpoint waits for its client.
- A new program with a second Redis and the same channel got the marker on the wrong one. The source's own address now comes first.
- Open: `subscribe` does not wait for its confirmation, as in redis-py. Two outbound connections have separate paths, so a `publish` right after it missed that subscription in 23 to 66 of 100 tries, and in none under uvicorn. Release 0.5.0 waited, but that wait kept other programs' listeners from starting.
