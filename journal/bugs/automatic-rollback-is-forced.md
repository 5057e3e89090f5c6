# An automatic rollback restarted healthy unmodified servers empty

Found by an independent tester, a model. Within ten minutes of a successful `rollout start --force`, one host's reboot, one
crash or ten malformed requests made every server of the rollout lose its state and clients.

**Cause.** The rollback reused the rollout's `force`, although the operator had accepted one loss, at one time. Three further
mistakes halted the rollout too easily: [exits were miscounted](late-exits-are-miscounted.md), and [so were resets](late-resets-halt-rollout.md).

**Fix.** An automatic rollback is never forced. A server that only a takeover could replace is a failure of the rollback, and
`status` names `rollout undo --force`. Forcing it only while the rollout runs was rejected: one unrelated crash in the last batch
would still restart all earlier ones.

**Cost.** A faulty build that keeps running stays deployed on unmodified servers until an operator acts. It needs format version 6.

**Test.** `automatic_rollback_is_not_forced`, in `failed_builds/late_faults.rs` of `splice-map`.
