# A holder that reached only control still beat its replica in three cases

Found by an independent tester of the core, a model. Control dropped the replica, and every client was reset after 65 s, if
the cut was in one direction and a client was sending, if a firewall rejected the holder's packets, or if `restore` took 4 s.

**Cause.** The holder won unless it had proof of its isolation. Any unread input counted as the answer to its ping, and
an answer that was due before the ping's timeout needed no evidence. The scheduler dropped a replica that had not
restored within 3 s, even if no gateway heard the holder.

**Fix.** A holder beats a live replica only with evidence that it reaches a gateway: a gateway's TCP has acknowledged a
ping that it sent after the query, or a gateway reports it to control. A blocked holder reads no link, so it asks the kernel for
the length of the send queue. It needs no evidence to give up a replica that still answers it, and a busy holder keeps its role as before.

**Cost.** The drop of a lost replica takes up to 5 ms longer, or 500 ms if the holder has no link to a live gateway.

**Test.** `test_holder_that_cannot_send_loses_despite_its_input`, `test_holder_whose_packets_are_rejected_loses` and
`deferred_query_waits_for_a_slow_restore_until_a_gateway_hears_the_holder`.
