# A Python handler that awaited its own stream's `handle_writable` hung for good

**Found by:** an earlier developer, a model, who documented it. An independent tester, a model, reproduced it.

**How it showed:** The client got no reply and no close.

**Cause:** `Writable` waited in the stream's queue behind the handler that waited for it.

**Fix:** If the same handler still awaits an event, a queue or a plain future 5 s later, the queued `Writable` and
`StreamStatus` events run beside it. Delivering them at once was rejected, because it breaks the promised order for
every service.

**Cost:** Such a handler takes 5 s for each wait. One that awaits an unrelated event for that long is overtaken too.

**Test:** `test_only_a_handler_that_awaits_an_event_is_overtaken_by_writable` in `tests/test_python_handover.py`.
