# SIGTERM stalled a service for 5 s if its handlers waited for a timer

**Found by:** an independent tester of the core, a model. The Python case without `handle_freeze` was found by reading.

**How it showed:** TypeScript handlers waited for a 50 ms tick, and `handleFreeze` ended that wait. SIGTERM stalled every client for 5.1 s.

**Cause:** The drain withheld timers, and then waited for the handlers that needed them. TypeScript also called `handleFreeze` only after that wait.

**Fix:** Both libraries first withhold only input, and wait for the handlers that are running then: for 5 s, or 200 ms if the service has a freeze hook. They then withhold timers, call the hook if a handler remains, and wait for the rest. The stall is now 0.14 s.

**Cost:** The stall can be the sum of the slowest client's handler and the slowest timer's handler. A handler that waits for another client's input, in a service with no freeze hook, still lasts until it is 5 s old: nothing tells it from one that waits for I/O.

**Tests:** `sdk/typescript/test/quiescence.test.ts`, and `test_forced_drain_delivers_the_timer_that_a_handler_waits_for` in `tests/test_python_handover.py`.
