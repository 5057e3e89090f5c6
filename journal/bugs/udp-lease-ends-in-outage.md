# A former player's record expired while its gateway was down

**Found by** an independent tester, a model.

**Symptom.** A player that was never silent reached the next match after its gateway had been down for over 130 s.

**Cause.** Only that gateway could hear the player and renew the record, but the lease ran on.

**Fix.** A lease ends only after the gateway of its public IP has been live for the lease's whole duration. The cost is that a lost gateway's former players stay out of that port, from the same source port, until it is removed. Narrowing such a record to its own IP was rejected, because the player may turn to another gateway.

**Test.** `lease_does_not_run_while_the_gateway_of_its_ip_is_down` in `splice-map`.
