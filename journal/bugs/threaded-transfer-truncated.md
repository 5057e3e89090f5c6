# A threaded server's blocking transfer was cut short

An independent tester, a model, found it. After a move, or merely a child's exit, a blocking `write` or `MSG_WAITALL` returned a short count. A stock WebSocket library then sent corrupt frames in 15 of 15 moves. A call without progress restarted on a reused descriptor.

**Cause.** The engine continued a transfer only in a process without threads, because it could not tell whether the descriptor had been reused.

**Fix.** It continues every transfer unless it has evidence of that, and then ends the call with its count or `EBADF`. [The design](../image-threaded-transfers.md) has the options, the costs and what remains. Two tests asserted the short count and `EINTR`, and now assert the whole count and `EBADF`. A timed `epoll_wait` still fails with `EINTR`: its start is unknown at a signal, and repeating it would delay every timer.

**Test.** `threaded_blocked_*`, `blocked_*_descriptor` and `writes_are_complete_while_children_exit` in `crates/splice-image/tests/images`.
