# Each UDP `bind` took time for every other UDP socket

An independent tester, a model, found it. A server with a `SO_REUSEPORT` socket for each client needed 4.6 ms for a `bind` at 1,000 clients in a debug build. Release 0.5.0 needed 0.09 ms.

**Cause.** The exit of each such `bind` listed all sockets, before it found that [the group](../image-udp-groups.md) needed no update. A thread repeated the listing every 100 ms under the same lock.

**Fix.** The monitor reads the socket's address first. It lists the sockets only for a further member of a group that has no connection, and only until the program reads a datagram. While no group has a BPF program, the thread skips one update for each 256 sockets.

**Cost.** In such a server, a new group gets its fixed hash later, by 0.4 s for each 1,000 sockets and update.

**Test.** `bind_for_each_client_does_not_list_all_udp_sockets` in `crates/splice-image/tests/images`.
