# After a short pause, an evacuation's target refused a batch for 30 s

**Found by** an independent tester, a model.

**Symptom.** About 30 batches failed with "Cannot assign requested address", and each froze its tunnel.

**Cause.** The source forwarded a SYN to the paused target, and accepted its retransmission itself. The target later made a half-open connection of the first, which blocked the import's `connect`.

**Fix.** The import deletes a half-open or `TIME_WAIT` socket of its flow with `SOCK_DESTROY`. A kernel without `CONFIG_INET_DIAG_DESTROY` waits as before.

**Rejected.** An injected reset needs the SYN's sequence number, which the export does not have.

**Test.** `half_open_connection_of_a_late_syn_does_not_prevent_the_import` in `splice-net-admin`.
