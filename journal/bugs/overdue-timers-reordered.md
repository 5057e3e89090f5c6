# Timers that expired during a failover or a pause fired in the order of their keys

**Found by:** an independent tester of the replicas, a model.

**How it showed:** An auction announced its winner before it closed.

**Cause:** Every overdue timer has the delay zero, and the restore sorted by deadline and key.

**Fix:** Overdue timers keep the order of the snapshot, 1 ns apart. A checkpoint lists its changed timers in their
order too.

**Cost:** None. The format is unchanged.

**Test:** `overdue_timers_keep_their_order_in_a_move_and_on_a_replica` in `crates/splice-sdk/src/timers.rs`.
