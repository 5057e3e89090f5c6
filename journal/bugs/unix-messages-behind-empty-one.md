# A move dropped the Unix messages behind an empty one

An independent tester, a model, found it. It needed a shutdown or a closed sender.

**Cause.** A result of 0 bytes with `POLLRDHUP` counted as the end of the queue.

**Fix.** The capture turns `SO_PASSCRED` on, with which only a real message has control data. That costs three system calls for a socket with messages.

**Test.** `empty_unix_message_moves_after_a_shutdown` in `crates/splice-image/tests/images`.
