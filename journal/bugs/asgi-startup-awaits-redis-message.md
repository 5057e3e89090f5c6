# An ASGI startup that awaited a Redis message hung

**Found by** an independent tester, a model.

**Symptom.** The service never answered.

**Cause.** No message was delivered before the activation, which follows the startup.

**Fix.** Without `allows_rollouts` nothing is withheld. With it, the lifespan's own task gets messages until the startup ends.

**Rejected or failed.** Delivering to every task in the startup: a background listener of a rollout's target would repeat the source's messages. So with the option, a read in another task still waits, which includes `asyncio.wait_for` before Python 3.12.

**Cost.** None.

**Test.** `test_startup_gets_the_message_that_it_waits_for` in `tests/test_python_pubsub.py`.
