# A live holder without an agent was fenced for a target that was silent too

Found by an independent tester of the core, a model. Holder and target were cut off for 10 s, and the next generation
had no process.

**Cause.** `reserve_replacement` counted any target of a service without agents.

**Fix.** The target needs a recent heartbeat.

**Cost.** None.

**Test.** `silent_target_is_no_replacement`.
