# A burst of small broadcasts reset healthy readers

An independent tester of known issues, a model, found it. 2,500 messages of 200 bytes reset about 400 of 2,000 clients.

**Cause.** A queued broadcast of under 256 bytes was copied for each recipient, and a larger one cost each an entry.

**Fix.** Consecutive broadcasts to the same recipients extend one shared buffer, and sharing starts at 128 bytes. The
memory test now varies its recipients, because it could no longer fill the budget. Bursts with changing recipients
needed [another fix](broadcast-burst-with-changing-recipients.md).

**Cost.** Not measured.

**Test.** `burst_of_broadcasts_fits_a_small_budget_and_stays_exact`, which includes the burst that the memory test
avoids.
