# A rollout changed the subprotocol of open WebSockets

**Found by** an independent tester, a model.

**Symptom.** A client of `text.v1` got `json.v2` replies.

**Cause.** The replay of the upgrade negotiated again, under `ws` and under ASGI.

**Fix.** A replay offers only the negotiated subprotocol. A program that selects another refuses the rollout.

**Cost.** An ASGI source of 0.5.0 has not recorded its choice, so the first rollout from it is unchecked.

**Test.** `a replay keeps the subprotocol or is refused`, and `test_restarted_endpoint_keeps_the_negotiated_subprotocol`.
