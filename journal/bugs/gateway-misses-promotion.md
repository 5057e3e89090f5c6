# A gateway that was cut off from control missed a promotion

An independent tester of the known limits, a model, saw such a gateway reset its clients a minute after a failover that the other gateway had followed.

**Cause.** A promotion was only a change of the map.

**Fix.** The holder announces its replica, and that of its move's target, in the payload of `Standby`, which earlier gateways ignore. A
gateway that has had no link to the holder for 250 ms dials them in turn as standby links. Those send no `Attach`, so they promote nothing.

**Cost.** One more link for each service whose holder is unreachable. A dead host is noticed after the link timeout of 6 s.

**Test.** `test_gateway_follows_a_move_in_a_link_outage_and_a_promotion`.
