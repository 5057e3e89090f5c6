# A forced Node move kept its clients although it had not scanned all variables

**Found by:** a developer of the Node adapters, a model, from reading the code.

**How it showed:** If the scan exceeded 6 s, a forced move only logged that, and the unscanned variables reverted.

**Cause:** The timeout counted as a notice, and not as lost state.

**Fix:** It is an omission, so the target closes all clients, as for any other state that a forced move may lose.

**Cost:** SIGTERM closes the clients of a program with such a table, unless `localVariables` names it. Its unforced moves were already refused with that advice.
An independent tester of this change, a model, showed it with `--force` and a constant table of 2 million rows, which release 0.3.0 moved exactly.
The fix stays, because the target cannot tell that table from a changed one, and a silent loss is worse than a close.
`tests/known_bugs/scripts/node_slow_scan_closes_clients.py` shows the cost.

**Test:** `sdk/typescript/test/scan-limits.test.ts`. Its cases also fail once the limits of 6 s and 524,288 values are removed.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
