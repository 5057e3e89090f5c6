# A burst of broadcasts with changing recipients reset healthy readers

An independent tester of known issues, a model, found it. 8,000 messages of 128 bytes, each to all but one of 300 clients,
exhausted a budget of 16 MiB.

**Cause.** Only broadcasts to exactly the same recipients shared a buffer. Others cost 32 bytes for each delivery.

**Fix.** Consecutive broadcasts that have over two thirds of their recipients in common form a chain of up to 16 KiB, and a
backlog stores only the ends of each part that it receives. Small messages join a chain too. A restore rebuilds the chains, so the
checkpoint's format is unchanged.

Copying the last shared buffer for the remaining recipients was rejected by calculation: each skipped recipient keeps a
private copy, which takes at least 17 MB for this burst.

**Cost.** 24 bytes for each buffer, and two more passes over the recipients of a queued broadcast. A stalled client can keep up to
16 KiB of later messages alive for each chain that it left. Unrelated sets of recipients still cost 32 bytes for each delivery, as
the memory bounds state. The memory test now alternates between all of its clients and two halves, to fill the budget.

**Test.** `burst_with_changing_recipients_fits_a_small_budget_also_after_a_checkpoint`.
