# A failover during a finish skipped the close handlers and `handle_stop`

Found by an independent tester of the core, a model. A match stored its result in `handle_stop`. Its holder was killed
while a client read the last output. The client got everything, but the result was never stored.

**Cause.** The `Finish` record discarded the replica's state, because a sidecar's child may exit right after its finish.

**Fix.** Checkpoints keep the state after a finish, and a promoted replica restores it and continues with the service's own
handlers. The state is discarded only when the holder stops the service, or when the service has exited, fails in
`snapshot` or defers a checkpoint for 1 s. A failed `restore` also falls back to delivering only the output. Keeping
just the last checkpoint before the finish would have stored a stale result.

**Cost.** `snapshot` now also runs after `finish_service`, and the last output can wait 1 s for a running handler.
`handle_stop` repeats if the holder dies in it or just after it.

**Test.** `test_replica_runs_the_last_handlers` and `test_last_output_needs_no_state`.

**Open.** The replica still runs no handler if the finished process has exited, has failed in `snapshot` or `restore`, or has deferred a
checkpoint for 1 s. No state then matches the output that clients have seen. Handlers on the last checkpoint before the finish would
store a wrong result, and waiting for a state would withhold the last output for good. No change was built.
`tests/known_bugs/scripts/failed_finish_skips_handlers.py` shows the failed `snapshot`.
