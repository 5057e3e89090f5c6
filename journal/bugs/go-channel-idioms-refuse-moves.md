# A Go rate limiter, free list or `ready` channel refused moves, and SIGTERM reset all clients

**Found by** an independent tester of the libraries' fixes, a model. The comparison of package channels had caused it.

**Symptom.** Programs that release 0.3.0 moved exactly were refused with "the variable would be lost".

**Cause.** Every channel's length and closed state counted as data, also while the target was still starting.

**Fix.** The length does not count if the values have no size, or point to a library's type. The source names its closed
channels ahead of the pause, and the target's goroutines get 3 s to close them.

**Not possible.** A pool of worker numbers that rotates has the type and the changes of a queue of players' turns, whose
loss clients see. It still needs `LocalVariables`.

**Rejected.** Accepting a closed channel while the target has a startup goroutine: a started game would revert silently.

**Cost.** A stock that is counted in a channel of `struct{}` is not checked. A refusal for a closed channel can take 3 s.

**Test.** The `token` and `buffer` rows of `TestLossRefusesTheMove`, and `test_move_waits_for_the_startup_of_its_target`.
