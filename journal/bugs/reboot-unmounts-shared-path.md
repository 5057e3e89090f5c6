# A reboot unmounted a shared path under a running server

**Found by** an independent tester, a model.

**Symptom.** Until its move had completed, the server answered that files on NFS did not exist.

**Cause.** The shutdown unit was ordered only after the network, so systemd stopped everything else at the same time.

**Fix.** It is ordered after `multi-user.target` and `remote-fs.target`, so it stops first. The agent starts after the remote mounts.

**Rejected or failed.** Naming only `remote-fs.target` would leave VPNs and proxies unordered.

**Cost.** The unit is not active until the boot has finished.

**Test.** `test_instances_run_only_while_remote_file_systems_are_mounted` checks the order. No reboot was run.
