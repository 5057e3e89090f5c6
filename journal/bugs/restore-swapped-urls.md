# A forced restore skipped two services that had swapped URLs

Found by an independent tester of the operator's tools, a model. Both kept the swapped URLs.

**Cause.** Each was checked against the current URLs of the other.

**Fix.** Services whose URLs can all be restored release the others first.

**Cost.** None.

**Test.** `forced_restore_reverses_a_swap_of_urls`.
