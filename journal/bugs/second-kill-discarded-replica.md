# A second kill of the holder within 60 s discarded a replica in sync

Found by an independent tester of the core, a model. A host that restarted at once, or SIGKILL from outside, cost the
state and the clients.

**Cause.** Every reported exit counted toward the rule against poison input.

**Fix.** An exit by SIGKILL or with an unknown status counts only from the tenth in a fast series, which still ends a
loop of out-of-memory kills. The reason's text decides, so agents and sidecars of 0.3.0 are covered.

**Cost.** Input that gets the process killed runs up to 11 times. It needs format version 4.

**Test.** `kills_of_the_holder_discard_the_replica_only_in_a_fast_series`.
