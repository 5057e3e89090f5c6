# The freeze timeout could not end an image's pause

An independent tester, a model, moved a quiet server that wrote one byte of a file of several gigabytes. Each attempt stalled its client for over 6 s although the
freeze timeout was 1 s, and a larger file had it reset. Thousands of connections with unread input did the same.

**Cause.** The engine read `Thaw` only after `freeze_program` had returned, and the sidecar's event loop waited for that.

**Fix.** `ImageSource::thaw` sets a flag. The engine checks it before each record, each descriptor, each entry of a directory and each block that it compares.
It then fails as after any other error, which lets the program run. With a dense file of 1.5 GB and a timeout of 100 ms, the aborted stall fell from 234 ms to 113 ms.

**Rejected.** A deadline of the engine's own: it could thaw a program whose service the SDK has just released. Only the holder decides.

**Not fixed.** The short stops before the pause, which update the target's skeleton, have no timeout.

**Tests.** `cancellation_ends_a_round_before_the_next_block`. Each case of the engine's tests also aborts a move inside its pause, and compares the program's state.
