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

**A regression of the first fix.** A server that sent each metric from a new socket always had a late request, so its other requests were deferred for the whole 2 s, and their clients stalled.
A late request is no longer awaited if its destination has left another of the last 10 s unanswered for 2 s. A shorter limit for all would lose more slow answers.
A peer that has just lost a datagram is taken for a silent one too.

**Cost.** A move takes up to 5 s longer after a first datagram to a peer that never answers, unless that peer is resettable. A first answer that takes longer than those limits is still lost.

**Test.** `move_awaits_no_late_request_to_a_silent_destination`, `test_move_waits_for_the_first_answer_to_a_datagram` and `test_requests_from_new_udp_sockets_are_all_answered_during_moves`.
