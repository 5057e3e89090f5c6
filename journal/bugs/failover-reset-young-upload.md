# A failover reset HTTP requests that were a few seconds old

Found by an independent tester of the core, a model. 7 of 20 uploads were reset at the promotion.

**Cause.** A stream's overdue mark travels in the checkpoint, but a replica's next sweep was due from 30 s after its
start, so its first turn was the second sweep.

**Fix.** A restore restarts the sweep interval.

**Cost.** None.

**Test.** `old_process_does_not_reset_a_young_request_at_its_activation`.
