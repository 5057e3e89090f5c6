# A rollout that raised `pingInterval` disconnected every client

**Found by** an independent tester, a model.

**Symptom.** 6 of 6 clients closed with a ping timeout.

**Cause.** A session used the new program's options, and its client those of the handshake.

**Fix.** The session records what its handshake has said.

**Cost.** A session that began on 0.5.0 has no record, and still follows the new options.

**Test.** `a session keeps the heartbeat interval of its handshake`.
