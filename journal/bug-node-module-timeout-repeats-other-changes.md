# A module's fired timeout repeated its output and its changes outside `state` after a move

**Found by:** an independent tester of the libraries' fixes, a model.

**How it showed:** A round of `timers` ended twice, clients got "started" again, and a balance of 70 in a part or in `snapshot` was 170.
Release 0.3.0 did the same.

**Cause:** The timeout runs again on the target, and the undo covered only `state`, for one turn of microtasks.

**Fix:** The undo also covers `timers` and the sockets' properties, and discards output and closes. It extends to each timeout that such a
run starts, if that has ended on the source. What the hooks move cannot be undone, because a second call of `restore` could start its
timers twice. So with hooks the timeout runs before the target answers, and a change refuses the move with the timeout's line.

**Failed attempt:** At first every fired timeout ran before the answer. That refused 6 of 12 healthy game loops with parts, because the
first `sleep` of a module's loop looks like a single timeout. Now only one whose line has started a single timer can refuse.

**Still open:**

- Code after I/O: a reply runs in the context of its socket, which the live service shares. An undo there would lose live changes.
- A hook's value after a further wait: a later timeout would have to fire early to be refused, and would then win a race against I/O.
- A forced move must not fail, and a source with the 0.3.0 library records no fired timeouts.

**Cost:** A refusal for a program whose timeout changes a hook's value, even by one tick. Each undone run copies `state` and the sockets'
properties, and calls `snapshot` twice.

**Test:** `sdk/typescript/test/repeated-timeouts.test.ts`. `tests/known_bugs/scripts/node_module_timeout_repeats_changes.py`
shows what remains.
