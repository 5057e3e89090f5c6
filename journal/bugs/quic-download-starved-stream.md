# A QUIC download starved another stream of its connection

Found by an independent tester of the gateway, a model. One stream stopped for 14.8 s while another received
125 MB.

**Cause.** quinn offers a freed send window to the stream that was blocked last, which took all of it.

**Fix.** Blocked streams wait in a queue, and are served round-robin.

**Cost.** None.

**Test.** `test_downloads_share_their_connection`.
