# One flapping gateway kept the services of a dead host down

Found by an independent tester of the core, a model. The gateway ran for 2 s in every 6 s, and no takeover began in 60
s.

**Cause.** Each return restarted the expired timer, and the gateway never reported for the whole timeout.

**Fix.** Each such restart after the first halves the timeout. Nodes that fell silent with the holder still restart all
of it. Ignoring repeated returns would have fenced at the instant of a heal.

**Cost.** After repeated flaps, a live holder has less time to return.

**Test.** `flapping_gateway_does_not_defer_a_takeover_indefinitely`.
