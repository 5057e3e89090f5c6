# A TypeScript `handleFreeze` that never settled blocked all later moves and replicas

**Found by** an independent tester of the library fixes, a model.

**Symptom.** `handleAbort` dropped the resolver of the hook's promise. Each later plain move was refused, and the
replica was dropped.

**Cause.** A regression of [the hook's hold](abort-abandons-freeze-hook.md), which had no limit.

**Fix.** The hold ends 3 s after the abort.

**Cost.** A snapshot can fall inside a slower hook again. With a replica the checkpoint waits too, so clients stall for up to 4 s
(a known issue of 0.4.0).

**Undone.** Ending the hold 0.3 s after the freeze timeout if there is a replica. The stall fell to 1.3 s, but a further tester showed that a hook of 2 s then
lost a confirmed balance in a plain move, which is worse. Letting only checkpoints ignore the hold was not tried.

**Test.** "a handleFreeze that never settles does not block the moves after its abort" in
`sdk/typescript/test/move-hooks.test.ts`.

**Since 0.5.0,** [one state machine](../sidecar-state-machine.md) replaces this design, and fixes what was open.
