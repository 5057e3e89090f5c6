# One unread socket stopped the input of all players

Found by an independent tester, a model.

**Symptom.** A server had a connected socket for each player. While one was full, no other player got a reply.

**Cause.** The sidecar took the least free space of all sockets on the port, and had one queue.

**Fix.** A connected socket has its own space, and datagrams for other sockets pass those that wait for it.

**Not covered.** Unconnected `SO_REUSEPORT` sockets still share their least space, because only the kernel knows which one gets a flow. Ignoring one that stays full
was rejected: it would drop datagrams when a whole server pauses.

**Test.** `test_unread_socket_of_one_player_stalls_no_other`.
