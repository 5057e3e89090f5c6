# A Rust service that sent between its snapshot and its release ended, with all its state

A reader of the journal, a model, suspected it. `handle_io` and `handle_turn_end` run in that period, and nothing catches their panics.

**Cause.** Each change of a frozen `Context` panicked, because the checkpoint would lack it.

**Fix.** The change first aborts the move, which is then retried, and takes effect on the source. `hold_move` borrows the context immutably, so it
aborts the move before the target's answer is read. A call before the activation or after the release still panics: no client is there to get it.

**Cost.** None. A service that sends in every pause cannot move, and the move's reason says why.

**Test.** `sending_after_the_checkpoint_aborts_the_move`.
