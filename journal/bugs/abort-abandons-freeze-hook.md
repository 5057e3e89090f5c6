# An aborted move left an asynchronous `handle_freeze` half done

**Found by** an independent tester of the core, a model.

**Symptom.** After `moves cancel` or a freeze timeout inside the hook, a confirmed balance of 100 was 0. Release 0.3.0
has it too.

**Cause.** Python cancelled the hook at its `await`. TypeScript let it run without a hold, so the next attempt took its
snapshot inside it.

**Fix.** TypeScript takes a hold, until 3 s after the abort. Python waits for the hook before `handle_abort`, until 0.3 s after the freeze timeout.
**A slower Python hook is still cancelled** (a known issue of 0.4.0).

**Rejected or failed.** A grace of 0.8 s: with a hung hook and a `handle_abort` of 0.3 s, an independent tester measured stalls of 2.1 s.
Both by argument: an unbounded wait stalls every client for a hook that hangs. A hook that
continues beside `handle_abort` can take a lock or set a flag after `handle_abort` has cleared it, which breaks programs
that rely on the cancellation.

**Cost.** An abort inside a Python hook stalls clients until the hook ends, at most 1.3 s by default.

**Test.** `test_abort_lets_handle_freeze_finish_before_handle_abort`, and "a snapshot waits for an aborted handleFreeze".

**Since 0.5.0,** [one state machine](../sidecar-state-machine.md) replaces this design, and fixes what was open.
