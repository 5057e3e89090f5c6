# Two concurrent evacuations both said "can be powered off", and one of those gateways had the clients

**Found by** an independent tester, a model.

**Symptom.** With A evacuated to B and B to C at once, B reported success and then took A's address and clients.

**Cause.** A's check reserved nothing at B. A then retried B's refusal for 15 s, and was accepted once B's own evacuation had ended.

**Fix.** A target remembers each source's check, and refuses that source's session if its own evacuation has started since. A refusal before the first commit ends the evacuation at once.
A gateway also checks its success at each report: it turns into a failure once the gateway has become a target or has a movable address. A command with several gateways asks the earlier ones again before it prints.

**Rejected.** Failing at the first refusal alone misses a source that stalls for the whole of the target's evacuation. A reservation from the check on would need a timeout, and a new message that a source of 0.5.0 does not send.

**Cost.** Of two overlapping commands, one fails and must be repeated.

**Test.** The first two of `tests/test_gateway_evacuation_reports.py`.
