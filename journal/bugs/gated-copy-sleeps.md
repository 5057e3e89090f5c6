# A protected move's target slept between the slices of a copy that stalled its clients

A model measured the storm of `production-host-loss.toml` on a saturated machine: a stall of 684 to 975 ms at p99, against 108 to 283 ms in release 0.3.0.

**Cause.** By reading: a target holds all output until its replica has a whole copy, which it writes in slices of 128 KiB, one in each turn. Under contention the
event loop slept up to `max_batching_delay` (5 ms) after each. A state of 4 MiB has at least 32 slices.

**Fix.** No turn is delayed until that first checkpoint is taken. The gain is not measured. The copy itself and its rounds remain in the stall.

**Cost.** None.

**Test.** `target_sleeps_for_no_batch_while_its_first_checkpoint_stalls_clients`.
