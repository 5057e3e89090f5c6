# Ten resets on one service reversed a finished rollout

Found by an independent tester, a model. One crash of a server with ten clients, or ten malformed requests, sufficed.

**Cause.** The rule that errors must last 20 s and hit two services applied only if this leader had seen a trial with clients.
A sidecar also resets the clients of its crashed server, and those resets counted against the build.

**Fix.** After an operation has finished, the rule always applies. Resets up to 3 s after a restart that follows a passed trial are ignored,
because the exit itself is counted. `resets_after_a_rollout_reverse_it_only_within_its_late_watch` asserted that five resets on one
service reverse a rollout. It now checks both sides of the 20 s.

**Cost.** A build that fails clients, and had none in its trials, is reversed 20 s later.

**Test.** `resets_of_one_exit_reverse_no_rollout` and `resets_of_one_service_reverse_no_rollout_whose_trials_had_no_clients`,
in `failed_builds/late_faults.rs` of `splice-map`.
