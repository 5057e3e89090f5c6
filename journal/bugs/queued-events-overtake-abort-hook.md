# Queued events ran before an asynchronous `handle_abort` had undone `handle_freeze`

**Found by** an independent tester of the core, a model.

**Symptom.** After a failed snapshot, handlers ran on the frozen service. A forced move reset 19 or 20 of 20 clients,
where release 0.3.0 reset none. A plain one reset 7 to 9 pipelining clients, in both releases.

**Cause.** Both libraries resumed their queues before they called the hook.

**Fix.** They resume them after it.

**Cost.** Queued events wait for the hook, as new ones did.

**Test.** `test_queued_events_follow_handle_abort_and_precede_later_events`, and "queued events wait for an asynchronous
handleAbort".

**Not changed.** In Python, a subscription's messages still resume before the hook, as a second tester showed. A hook that awaits a reply on a subscription
works in release 0.3.0, and would otherwise hang the service for good.
