# Commands other than a rollout deployed a failed build again

Found by an independent reader of the manual, a model. P7 excludes that, but a forced move did so, as did any move after a
repeated update.

**Cause.** Both were deliberate exceptions.

**Fix.** Both are removed. A service also remembers its last 16 failed revisions through other updates.

**Cost.** A host whose services would get a failed program can be evacuated only after that is replaced or rolled out.

**Test.** `only_a_rollout_deploys_a_failed_revision` and `only_a_rollout_deploys_a_failed_program`.
