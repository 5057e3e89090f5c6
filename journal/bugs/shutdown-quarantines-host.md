# A host was quarantined because its shutdown had ended a starting target

Found by an independent tester of the shutdown fixes, a model. Release 0.3.0 does the same.

**Cause.** Control abandons a target whose host is stopping its instances, and recorded that as a failed start. The retry then succeeded elsewhere.

**Fix.** A separate decision withdraws the target without blaming the host.

**Cost.** Format version 4 gains that decision. A service's first instance that the shutdown ends still counts as a failed start, because control sees only its exit.

**Test.** `shutdown_that_ends_a_starting_target_causes_no_quarantine`.
