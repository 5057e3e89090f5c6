# Under the ASGI adapter, a shared Redis listener got no message

**Found by** an independent tester, a model.

**Symptom.** 0 of 5 messages arrived without any move. uvicorn delivered all.

**Cause.** `subscribe` awaited the broker's confirmation, while redis-py records the channel only afterwards. A listener that woke meanwhile saw no subscription, and left `listen` for good.

**Fix.** A program without `allows_rollouts` keeps redis-py unchanged. With the option, a command is written without yielding, and its confirmation is a reply. See [the design](../redis-connection.md).

**Cost.** A rollout from a subscribed program without the option is refused, because nothing can cut its stream.

**Test.** `test_listener_that_is_woken_before_a_subscription_gets_its_messages` and `test_program_without_the_option_keeps_its_library_and_refuses_a_rollout` in `tests/test_python_pubsub.py`.
