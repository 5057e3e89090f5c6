# `--force-new-cluster` waited for the lost members after a reboot

Found by an independent tester of the operator's tools, a model. The founder was installed again from its directory, and lost its high-water mark between the override and the start.

**Cause.** The override kept `planned-members.json`.

**Fix.** It empties that list.

**Cost.** None.

**Test.** `forced_new_cluster_waits_for_no_planned_member_after_a_reboot`.
