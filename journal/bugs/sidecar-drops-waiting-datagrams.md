# The sidecar silently dropped UDP input if many players waited

Found by an independent tester, a model.

**Symptom.** A server with 3,000 players paused for 0.5 s, and 1,888 of 45,000 datagrams vanished. No metric showed it.

**Cause.** At its limit of 8 MiB, the queue neither kept a datagram nor paused its flow.

**Fix.** The queue has one datagram for each flow, and its limit is now 64 MiB of estimated kernel memory: about 17,000 flows with 1,200-byte datagrams. Beyond that it drops datagrams, and logs their number.
While the server reads nothing, a long queue is polled less often.

**A wrong first fix.** It paused all input at 8 MiB. The tester's server did not read its UDP socket for a while, and its TCP clients then waited for ever, also after a move.
A timeout for that pause was rejected: it still delays TCP clients, and loses datagrams in every longer stall.

**Test.** `test_no_datagram_is_dropped_while_many_players_wait` and `test_unread_udp_socket_stalls_no_tcp_client`.
