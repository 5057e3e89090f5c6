# The undo of a refused rollout took effect, failed, and asked for `--force`

Found by an independent tester, a model. The repeated command undid the deployment before that, and restarted the server empty.

**Cause.** The holder's refusal was checked before anything asked whether the service had to move.

**Fix.** A service that already runs the goal's revision is not checked, and a dry run predicts no loss for it. Only an agent knows whether
a program was replaced, so that prediction now states its condition.

**Cost.** None.

**Test.** `undo_of_a_refused_rollout_needs_no_force_and_predicts_no_loss`, in `failed_builds/late_faults.rs` of `splice-map`.
