# An image lost an empty datagram after an aborted freeze

A freeze reads a socket's queue with `MSG_PEEK` and `SO_PEEK_OFF`. An empty datagram does not advance the offset, so the kernel marks it at
its first peek, and skips it from then on. After an abort, the next freeze did not see it. The program's own peek had the same effect.

A UDP queue that has an empty datagram is now read for real and filled again, which gives fresh packets. Other queues are still only peeked at.

Only its peer can refill a Unix socket, and that peer may be closed. A peek without an offset still finds an empty message at the head of the queue.
If a freeze has hidden a later one, the next freezes refuse until one finds the queue empty.

Tests: `case_empty_udp_datagrams` and `empty_unix_message_moves_or_is_refused`, in `crates/splice-image/tests/images`.
