# One flipped bit made a control node forget its last acknowledged write

Found by an independent tester of the control plane, a model. After a reboot, a one-node cluster served without its last
revocation for 6 of 17 damaged pages.

**Cause.** After a one-phase commit, redb cannot tell corruption from an interrupted write, and returns to the previous
commit.

**Fix.** Commits have two phases, so redb refuses the file. A clean stop commits once more, so that both commit slots
have every write.

**Cost.** Two fsync calls for each batch of log entries instead of one.

**Test.** `corrupt_page_never_rolls_back_the_last_commit`.
