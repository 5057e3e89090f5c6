# A TypeScript `handleFreeze` that never settled blocked all later moves and replicas

**Found by** an independent tester of the library fixes, a model.

**Symptom.** `handleAbort` dropped the resolver of the hook's promise. Each later plain move was refused, and the
replica was dropped.

**Cause.** A regression of [the hook's hold](bug-abort-abandons-freeze-hook.md), which had no limit.

**Fix.** The hold ends 3 s after the abort. With a replica, a further tester then measured stalls of 4 s, because the checkpoint waits too.
So it then ends 0.3 s after the freeze timeout.

**Cost.** A snapshot can fall inside a slower hook again. With a replica, a hook that never settles stalls clients for those 0.3 s.

**Test.** "a handleFreeze that never settles does not block the moves after its abort" in
`sdk/typescript/test/move-hooks.test.ts`.
