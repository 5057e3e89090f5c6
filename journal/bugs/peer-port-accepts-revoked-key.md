# The gateways' peer port accepted revoked keys

**Found by** an independent tester, a model.

**Symptom.** The key of a removed control node could start an evacuation.

**Cause.** No gateway gave its verifier the revoked keys, although its view had them.

**Fix.** It now does, with the revoked names and their admitted keys. Each message of an established peer connection checks them, in both directions.

**Test.** `revocation_ends_an_established_connection_and_refuses_the_next` in `splice-peer`.
