# A template gave a match another service's port

Found by an independent tester of the control plane, a model. The match answered the lobby's clients.

**Cause.** The search skipped conflicting URLs, but a more specific URL is no conflict.

**Fix.** It skips each port that any service has on an overlapping address.

**Cost.** None.

**Test.** `match_gets_a_port_that_no_service_uses`.
