# An evacuation counted lost services as moved

Found by an independent tester of the operator's tools, a model. It reported 5 of 5, although two had restarted empty.

**Cause.** A queued move was completed once the service was elsewhere.

**Fix.** A fence fails the queued moves of evacuations.

**Cost.** None.

**Test.** `evacuation_counts_a_lost_service_as_failed`.
