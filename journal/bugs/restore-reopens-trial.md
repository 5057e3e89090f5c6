# A restore started the revision before the backup's running one

Found by an independent tester of the restore fixes, a model. The backup was taken within a trial that passed later.

**Cause.** The restore reopened that trial, and its own takeover counted as a failure.

**Fix.** The backup's trial is kept only for a holder that has answered the restore itself. A first attempt also trusted
the agent's list, and still failed after a loss of all processes: a restarted agent listed the holder's zombie as live.
It no longer does.

**Cost.** A build that did fail its trial after the backup can start again.

**Test.** `trial_of_the_backup_does_not_revert_a_restarted_service` and
`trial_of_the_backup_needs_an_answer_of_the_holder_itself`.
