# A plain move ran a TypeScript `handleClose` after `handleFreeze`, and lost its changes

**Found by** an independent tester of the core, a model.

**Symptom.** A handler closed its stream and was still running at the pause. 10 of 99 closes were missing from the state
after three moves. Release 0.3.0 lost none.

**Cause.** A regression. The queue of a closed stream ignored the suspension, so that the target would not get its
input. The export has omitted that input since then.

**Fix.** The special case is deleted, and the close moves with the snapshot.

**Cost.** None.

**Test.** "the close of a stream that its handler closed does not follow handleFreeze" in
`sdk/typescript/test/move-hooks.test.ts`.
