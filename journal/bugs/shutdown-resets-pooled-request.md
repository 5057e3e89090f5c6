# SIGTERM reset a pooled request that the gateway had just passed on

An independent tester of the gateway, a model, found it. The request arrived while the shutdown waited for another
service's paused holder.

**Cause.** The shutdown counted its clients only before the flush.

**Fix.** It counts again after the flush, closes the idle connections, and then waits once more.

**Cost.** A shutdown takes 100 ms longer.

**Test.** `test_shutdown_answers_a_request_that_arrives_during_its_flush`.
