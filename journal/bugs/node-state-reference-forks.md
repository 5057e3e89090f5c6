# A reference to `state` becomes a copy in a Node move without `parts`

**Found by:** a developer of the Node adapters, a model, from a tester's script about a frozen `state`.

**How it showed:** After a move, `socket.game === state` was false, so changes of one no longer reached the other.

**Cause:** The replacement of the moved copy was an argument of an optional call on `parts`, and so was skipped without that option.

**Failed attempt:** The replacement became a statement of its own. An independent tester of that change, a model, found that
`snapshot: () => state` then gave `restore` the live `state`. A hook that empties `state` and assigns its argument lost everything,
although release 0.3.0 moved it exactly, so the change is undone. A program with `parts` takes that path still.

**Status:** Open.

**Tests:** `tests/known_bugs/scripts/node_state_reference_becomes_copy.py`, which is expected to fail. "restore may empty state although snapshot has returned it" in
`sdk/typescript/test/moved-values.test.ts` guards against the attempt.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
