# `agent --stop-instances` exited with 0 after the loss of a hung holder

Found by an independent tester of the shutdown fixes, a model. The holder was paused at its SIGTERM, and was then killed.

**Cause.** The SDK recorded that its exit loses the service only when it handled the signal.

**Fix.** It records each change of that fact at once, in a file of its own.

**Cost.** One file update after an activation or release, and when a replica comes into sync or is lost.

**Test.** `test_exit_status_names_a_hung_holder_that_was_killed`.
