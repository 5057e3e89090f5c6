# A drain ended if its gateway was stopped for long

Found by an independent tester of the operator's tools, a model. After a maintenance of over 300 s the gateway accepted clients
without `uncordon`.

**Cause.** A registration read the drain only from the roster.

**Fix.** It also reads the drains of expired gateways, which `uncordon` can end.

**Cost.** None.

**Test.** `drain_outlasts_the_expiry_of_its_gateway`.
