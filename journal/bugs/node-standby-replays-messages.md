# A standby handled every message since its start again

**Found by:** an independent tester of the Node adapters, a model.

**How it showed:** After the holder's death, 20 payments were applied twice. The standby's memory grew with each
message.

**Cause:** A subscription buffered from its creation until the activation.

**Fix:** A process discards that buffer after 5 s without an activation or move, and when it starts any generation but
the first.

**Cost:** A restarted process no longer handles the messages between its subscription and its activation.

**Test:** `sdk/typescript/test/subscription.test.ts`.
