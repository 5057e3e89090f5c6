# A shared pool of buffers counted as a Go connection's unsent replies

An independent tester of the recent fixes, a model, found it: a ping goroutine was a method of a server with a `chan *bytes.Buffer`. Moves were refused, and SIGTERM reset the clients.

- Cause: the search of stacks counted every filled channel.
- Fix: it skips a channel of pointers to a library's type if a variable reaches it outside any collection. The type alone would hide a connection's own queue of buffers.
- Cost: one search of the variables when a filled channel is found.
- Test: `test_shared_pool_and_activated_timer_move[pool]`, which failed before the fix.
