# A bad program kept being deployed if its rollout had also changed a variable

Found by an independent tester, a model. The canary restarted with it, and a shutdown moved a healthy service to it.

**Cause.** A program that came with a new revision was never blamed, because the revision might be at fault.

**Fix.** Such a program is *suspected*. A start of the running revision that finds it proves that it has overwritten the old files, and is treated as for a
failed program. Failing it outright was rejected: `service restart` with a corrected revision would then stop the holder and start nothing.
Comparing the two commands for equal paths was rejected as a guess.

**Cost.** A list of up to 256 pairs of digests in format version 6.

**Test.** `program_that_fails_with_a_new_revision_is_withheld_only_from_the_running_one`, in `failed_builds/withheld_starts.rs` of `splice-map`.
