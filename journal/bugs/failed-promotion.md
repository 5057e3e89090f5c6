# A replica's failed restore destroyed a holder that was only paused

An independent tester of the known limits, a model, paused a holder for 1.5 s and made the replica's `restore` raise once.
The service restarted empty. Without a replica, the same pause cost nothing.

**Cause.** Control stopped the holder when it committed the promotion, and the replica restored only afterwards.

**Fix.** A replica closes its channel and restores before it answers control's query, so a failed restore is an ordinary
drop. A replica is no longer asked about its own release, and answers 500 ms later while it still hears its holder, because an
answer now ends its replication.

**Rejected.** Reinstating the deposed holder: control cannot tell a crash in `restore` from a crash after the first output.

**Cost.** `restore` can run in a replica that is then dropped. It still gets no event and sends nothing. If the holder
returns during the restore, the replica is rebuilt.

**Test.** `splice-sim --replicas --move-faults`, in `one_failure_around_a_move_costs_a_replicated_service_nothing`.
