# A replica's checkpoint fell inside an asynchronous `handle_freeze` or `handle_drain`

**Found by** an independent tester of the core, a model.

**Symptom.** The hook took a batch of deposits, awaited I/O, and added it to the balance. After SIGTERM and a kill
inside the hook, a confirmed balance of 100 was 0, in Python and TypeScript.

**Cause.** A checkpoint may overlap a drain, in which a forced move calls `handle_freeze`. The hooks ran without a hold.

**Fix.** `handle_freeze` runs under a hold. **`handle_drain` is not fixed**
(a known issue of 0.4.0).

**Rejected or failed.** A hold around `handle_drain`, by argument. That hook may wait for clients, who get no output and
whose input is not delivered while a checkpoint waits, so it would deadlock. The library cannot tell such a wait from a
half-done change. The service can, with a hold of its own.

**Cost.** A replicated service's output waits for an early `handle_freeze`.

**Test.** `test_checkpoint_waits_for_an_early_freeze_hook`, and the snapshot test in
`sdk/typescript/test/move-hooks.test.ts`.

**Since 0.5.0,** [one state machine](../sidecar-state-machine.md) replaces this design, and fixes what was open.
