# An instance dropped a root that it had taken from its file

Found by an independent tester of the operator's tools, a model. It was a lead from reading the code, which the test confirmed. An instance that was cut off during a rotation would not have trusted control again.

**Cause.** Each periodic check of the certificate applied control's last announcement again, however old.

**Fix.** An announcement applies once, when it arrives.

**Cost.** A root that only the file lists stays trusted until control's next announcement.

**Test.** `only_a_new_announcement_removes_a_root`.
