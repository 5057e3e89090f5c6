# An adopted former flow blocked its player on every IP

**Found by** an independent tester, a model.

**Symptom.** After a gateway's restart, 7 to 22 of 40 players of a finished match could not join a service on the same port of another IP.

**Cause.** A record of a service without a URL counted as that of a wildcard URL.

**Fix.** The record copies that property from the one that caused its adoption, or else from the owner change.

**Test.** `adopted_former_flow_blocks_no_other_ip` in `splice-map`.
