# A move closed the clients whose connection listener awaited a module's `sleep`

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** The move stalled for 5 s, and the clients got 1012. Release 0.3.0 did the same.

**Cause:** The modules' timers resumed only after the target's wait for the listeners.

**Fix:** If a listener is unfinished at the activation, the timeouts that run again do so before that wait.

So does one tick of an interval that has resolved a promise of the startup, and a loop that has ended on the source resumes.

**Still open:** A listener that awaits the next tick of a running loop. The target cannot tell it from one that waits for a slow database,
and has not yet registered its client. If the loop resumed, that client would silently miss its broadcasts, which is worse than a close.

**Cost:** Such a move pauses for 400 ms, after which the target cannot refuse.

**Test:** `sdk/typescript/test/background-timers.test.ts` and `repeated-timeouts.test.ts`.
`tests/known_bugs/scripts/node_listener_awaits_module_loop.py`
shows what remains.
