# A module's fired timeout repeats its changes outside `state` after a move

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** A round of `timers` ended twice, and a balance of 70 in a part or in `snapshot` was 170. Release 0.3.0 did the same.

**Cause:** The timeout runs again on the target, and the undo covered only `state`, for one turn of microtasks.

**Fix:** Only for `timers`: the undo clears those that the timeout has set. Sockets, parts, `snapshot`, changes after a further
wait, and a rollout from the 0.3.0 library, which lists no fired timeouts, remain open.

**Rejected without an attempt:** Before the restore, the timeout would see an empty match, and could end the service. A second
call of a restore hook could start its timers twice. The target sees a change only after the activation, too late to refuse.

**Failed attempt:** The undo also covered the sockets' properties and later timeouts, and discarded output. With hooks the timeout ran
before the target answered, and a change of their values refused the move. An independent tester of that change, a model, found these
regressions against release 0.3.0, so it is undone:

- An undone later timeout ran after the activation, and silently dropped the messages that it served.
- The undo emptied one of `localVariables` that a socket referred to.
- With 45,000 players in `state`, the copies for four timeouts exceeded the freeze timeout.
- `setTimeout(() => { tick(); setInterval(tick) })` with `snapshot` refused every move.

`sdk/typescript/test/repeated-timeouts.test.ts` has these programs, except the one that depends on the machine's speed.

**Cost:** None measured.

**Test:** `sdk/typescript/test/background-timers.test.ts`. `tests/known_bugs/scripts/node_module_timeout_repeats_changes.py`
shows what remains.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
