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

**Left open in 0.4.0.** The replica ran no handler if the finished process had failed in `snapshot`, or had deferred a checkpoint
for 1 s. No state that the replica can get matches the output that clients have seen.

**Second fix.** The holder still has that state. So it runs its close handlers and `handle_stop` before the checkpoint that discards
the state. A failover before that checkpoint returns to before the finish, and one after it has nothing left to run.

**Rejected.** A result argument for `finish_service`, replicated in the `Finish` record: it would help only programs that are rewritten for it.
Stopping every replicated service this early: each match's last output would wait for its `handle_stop`.

**Cost.** In these cases the last output waits for `handle_stop`, which waits 2 s for a hung handler behind the sidecar. A replica
whose `restore` fails still runs no handler, as in any failover.

**Test.** `test_holder_runs_the_last_handlers_if_the_replica_gets_no_state`.
