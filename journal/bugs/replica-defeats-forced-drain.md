# With a replica, SIGTERM closed the streams of young Python and TypeScript handlers

**Found by:** an independent tester of the core, a model.

**How it showed:** A replicated service had handlers of up to 1 s. In 9 of 16 moves after SIGTERM, up to 7 of 8 clients were reset.

**Cause:** A forced drain withheld events only if a handler was running at that instant. A checkpoint had just waited for all of them. Its end started the queued events, and the pause interrupted those after 400 ms. Without a replica, input between the drain and the pause could do the same.

**Fix:** A forced drain always withholds events. The adapters, which have no replicas, are unchanged in this.

**Cost:** In a forced move, the input of any service also waits for the copy rounds between the drain and the pause.

**Tests:** "a forced drain withholds input although no handler is running" in `sdk/typescript/test/quiescence.test.ts`, and the same in `tests/test_python_handover.py`.
