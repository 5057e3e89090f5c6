# A rollout changed the subprotocol of open WebSockets

**Found by** an independent tester, a model.

**Symptom.** A client of `text.v1` got `json.v2` replies.

**Cause.** The replay of the upgrade negotiated again, under `ws` and under ASGI.

**Fix.** A replay that selects another subprotocol than the negotiated one refuses the rollout. Under `ws`, `handleProtocols` first gets a second call that offers only that one.

**Cost.** An ASGI source of 0.5.0 has not recorded its choice, so the first rollout from it is unchecked.

**Test.** `a replay keeps the subprotocol or is refused`, and `test_restarted_endpoint_keeps_the_negotiated_subprotocol`.

**The first fix was wrong.** It offered only the negotiated subprotocol. Browsers pass tokens in that offer, as in `["bearer", token]`, so a second tester's user became a guest after a rollout. `a replay offers the token beside the subprotocol` shows that.
