# An upgrade of the agents made unchanged programs count as replaced

An independent tester of fixes, a model, found it. The reshuffle policy only readdressed a service with `from rules import *`.

**Cause.** The new agent followed more imports, such as compiled modules, so its digest differed from the stored one.

**Fix.** If the digests differ, the agent also computes that of release 0.3.0, and accepts it.

**Cost.** A second scan of the imports for such a program. An agent of 0.3.0 cannot compute the new digest, so until it is
upgraded it takes a program with such imports that a new agent started for replaced.

**Test.** `digest_of_release_0_4_holds_until_one_of_its_files_changes`. Each release accepts only the digest of the one before it.
