# The sidecar silently dropped UDP input if many players waited

Found by an independent tester, a model.

**Symptom.** A server with 3,000 players paused for 0.5 s, and 1,888 of 45,000 datagrams vanished. No metric showed it.

**Cause.** At its limit of 8 MiB, the queue neither kept a datagram nor paused its flow.

**Fix.** It keeps the datagram, and pauses all input until the queue is half empty. The SDK and the gateways keep the rest, and the gateways count what they drop.

**Cost.** The server's TCP clients wait too while the queue is full. Pausing each flow instead would resume them in the order of a hash table, and starve the last.

**Test.** `test_no_datagram_is_dropped_while_many_players_wait`.
