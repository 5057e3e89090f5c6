# A mount whose path is not UTF-8 kept an agent from starting instances

**Found by** an independent tester who tried other projects' bug reports, a model.

**Symptom.** Every start failed with "cannot read the mounts".

**Cause.** `procfs` reads `mountinfo` as text.

**Fix.** The agent parses it as bytes.

**Cost.** None.

**Test.** `mount_point_may_have_any_bytes`.
