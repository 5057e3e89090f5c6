# The replies to UNSUBSCRIBE and PING overtook messages, which were then lost

**Found by** an independent tester, a model.

**Symptom.** 3 of 20 delivered messages were handled before `listen` ended.

**Cause.** Both replies were made locally, and were served before the deliveries.

**Fix.** Each command sends a PING on the shared connection. Its reply, and the end of the topic, take effect when that PING is answered.

**Rejected or failed.** The first fix placed a subscription's reply at the time of the call. The comparison failed at once: messages in flight came after it. A topic that another reader already had also delivered messages from before the call.

**Cost.** One PING for each command but a reader's first subscription.

**Test.** `test_random_commands_have_the_replies_and_order_of_the_library` in `tests/test_python_pubsub.py`, which compares with redis-py.
