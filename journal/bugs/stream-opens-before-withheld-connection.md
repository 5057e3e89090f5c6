# After an aborted forced move, Python ran `handle_open` before `handle_connection_open`

**Found by** an independent tester of the core, a model.

**Symptom.** A QUIC client that connected after an early `handle_freeze` got a `KeyError` and a reset.

**Cause.** A regression of withholding notifications. The abort only woke the queues, and the later frames of the same
read were handled first.

**Fix.** The abort yields to the woken queues before the next frame.

**Cost.** One iteration of the event loop for each abort.

**Test.** `test_queued_events_follow_handle_abort_and_precede_later_events`.
