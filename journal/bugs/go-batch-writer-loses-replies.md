# A Go move lost the replies in a channel whose writer waits for a ticker

**Found by** an independent tester of the clients and libraries, a model.

**Symptom.** A move reported success, and a queued reply never arrived.

**Cause.** The writer was idle, and only its stack refers to the channel.

**Fix.** The pause searches the stack of each open connection's goroutine that sleeps or waits for a channel of times.
A word counts if it, or a channel field of a struct that the function points to, satisfies the invariants of a channel
that holds values. The pause waits up to 500 ms for the flush. The move is then refused, unless the restart fills that
goroutine's channel too. A forced move resets that connection.

**Rejected.** Searching every goroutine: an idle worker's stack has stale words, which may point to abandoned channels.
Counting channels of `bool` or `struct{}`: a rate limiter's is always filled. A batch in a slice is a local variable,
which no move checks.

**Cost.** One search of those stacks in the pause, and up to 500 ms while a channel holds values.

**Test.** The `reply` and `batch` cases of tests/test_go_unfinished_work.py.
