# Each checkpoint renewed the input quota of a stream behind a slow handler

**Found by:** an independent tester of the replicas, a model.

**How it showed:** One uploader had 15 to 19 MiB queued in the service, and every reply took over 0.5 s.

**Cause:** A library answers queued `Ping` events before each snapshot. The sidecar took that for handled input, and
also dropped the charge of closed streams.

**Fix:** After a checkpoint or an aborted move, the sidecar charges the snapshot's unhandled events again, and repeats
each `Ping`.

**Cost:** One more pass over those events.

**Test:** `test_checkpoint_renews_no_input_quota` in `tests/test_sidecar_limits.py`.
