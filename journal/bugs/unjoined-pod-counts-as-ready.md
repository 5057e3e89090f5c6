# A rolling update replaced the holder with pods that could not join

Found by an independent tester, a model, with processes that emulated the Deployment controller.

**Cause.** The Kubernetes manifest had no probe, so a pod was ready while it retried a wrong control address.

**Fix.** A process creates `SPLICE_READY_FILE` once control has answered its join, and the manifest probes that file.

**Rejected.** A TCP probe of the private address. It is bound before the join, and a standby accepts nothing, so probes would fill its backlog.

**Limit.** A standby cannot try `restore` before the move, so an image whose `restore` fails still replaces the holder. No kubelet has run the probe.

**Test.** `test_standby_is_ready_only_once_control_has_answered`.
