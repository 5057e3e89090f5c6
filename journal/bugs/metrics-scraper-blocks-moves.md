# A scraper's idle connection refused every move

Found by an independent tester, a model.

**Symptom.** A client of an exposed port with keep-alive refused moves, and no list could change that.

**Cause.** Such a client counted as a direct connection, but was never matched against the resettable list.

**Fix.** A move resets those clients, after 0.5 s for those that are about to end. Their address is the host's, so it ends with the move anyway.
Matching the list was rejected: the default would still block an evacuation.

**Test.** `test_exposed_port_moves_despite_a_client_but_not_onto_another_program`.
