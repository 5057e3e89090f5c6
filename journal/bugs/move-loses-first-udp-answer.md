# A move lost the first answer to a server's datagram

Found by an independent tester, a model.

**Symptom.** A server asked a peer that answers after 1.5 s, and was moved meanwhile. The move completed, and the answer never arrived.

**Cause.** Only an answer made a socket a session that a move waits for.

**Fix.** A move waits until each open socket's first datagram to a peer is answered or 5 s old. It then defers new first datagrams, and waits up to 2 s for those
that were sent meanwhile. The deferred ones travel in the image's list of DNS queries, so the format is unchanged. The target sends them, or the source after an abort.

| option | result |
|---|---|
| Refuse the move | A StatsD daemon never answers. |
| The target repeats the request | It may have an effect. |
| The source forwards late answers | Not built. It has no channel to the target after the release, and its host may be shutting down. |

**Cost.** A move takes up to 5 s longer after a first datagram to a peer that never answers, unless that peer is resettable. A first answer that takes longer than those limits is still lost.

**Test.** `test_move_waits_for_the_first_answer_to_a_datagram` and `test_requests_from_new_udp_sockets_are_all_answered_during_moves`.
