# SIGTERM stalled a Python or TypeScript service with only synchronous handlers through its copy rounds

**Found by:** an independent tester of the latest fixes, a model.

**How it showed:** With 600 parts of 100 KB that changed during a `handle_drain` of 4 s, SIGTERM stalled clients for 2.5 s. A plain move stalled 0.1 s.

**Cause:** A regression of withholding input in every forced drain. The copy rounds follow the drain, and no timeout of the pause bounds them.

**Fix:** A forced drain withholds input only if the instance has run an asynchronous handler.

**Cost:** An instance's [first asynchronous handler](forced-pause-interrupts-first-handler.md) got only 40% of the freeze timeout if it started after the drain.

**Open:** A service with asynchronous handlers still stalls (a known issue of 0.4.0). Without the withholding, SIGTERM closes its clients, which is worse. A fix needs the sidecar to tell the library when the copy has converged.

**Failed attempt:** The Python library withheld input only after it had copied the parts that were dirty at the drain's end. The script's stall fell to 0.17 s. But when each of its requests also changed two parts, the next round stalled clients for 2.5 s. That would only have hidden the bug from the script, so it was not kept.

**Tests:** "a forced drain withholds no input of a service with only synchronous handlers" in `sdk/typescript/test/quiescence.test.ts`, and the same in `tests/test_python_handover.py`. The tests of withheld input and timers now run one asynchronous handler first.

**Since 0.5.0,** [one state machine](../sidecar-state-machine.md) replaces this design, and fixes what was open.
