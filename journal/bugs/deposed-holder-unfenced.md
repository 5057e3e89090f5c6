# A deposed holder handled another service's request

An independent tester of the core under load, a model, found it. A holder and a gateway were cut off together. After the
failover, another service took one of the holder's paths, and the old holder still got its request.

**Cause.** Control took a deposed holder for inactive as soon as the replica was active. Only its output is gated, not
its input.

**Fix.** It counts as possibly active until it has stopped, or every gateway that could reach it has applied the
promotion.

**Cost.** While both that host and a gateway are silent, the service's URL changes and takeovers wait, as they do
without a replica.

**Test.** `url_stays_pending_while_a_gateway_can_reach_a_deposed_holder`.
