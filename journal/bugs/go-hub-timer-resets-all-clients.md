# The idle timer of one hung Go connection made a forced move reset all clients

An independent tester of the recent fixes, a model, found it: the timer captured `client{hub, conn}`.

- Cause: the search for the timer's owner found every connection through the hub.
- Fix: it skips the collections of a struct that another struct leads to.
- Cost: such a timer is dropped with its interrupted connection, even if it would have changed the hub.
- Test: `test_handler_without_a_mutex_resets_no_bystander[hub]`, which failed before the fix.
- Open: the timer of a departed client still resets all. It looks like a grace period that changes the shared state, which must not be lost silently.

**Undone.** An independent tester, a model, showed a hung player's timer that notifies the other players through their game. They got neither
its message nor a reset. The two timers capture the same values, and a reset is the smaller harm. `test_interrupted_timer_that_reaches_a_hub_resets_all`
failed before the undo, and replaces the `hub` case.
