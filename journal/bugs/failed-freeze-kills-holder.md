# A move that the service failed or refused in the pause ended the holder

**Found by:** two independent testers, of the libraries and of the Node adapters, both models.

**How it showed:** A service with a background loop raised an error in `handle_freeze` or in its snapshot method. The
sidecar logged "the service sent SendText while it was not active" and ended the instance, with all state and clients.

**Cause:** The sidecar took every answer to `Freeze` for the end of the service's activity. The libraries stay active
after `Failed` and `Refused`, so a command that crossed `Resume` was a protocol error.

**Fix:** Only `Snapshot` ends the activity. Events still wait for `Resume`. The fix is in the sidecar, so it also
covers released libraries.

**Cost:** None.

**Test:** `service_may_send_commands_after_a_failed_or_refused_freeze` in
`crates/splice-sidecar/src/bridge/requests.rs`.
