# Datagrams starved the streams of a congested QUIC connection

Found by an independent tester, a model. Beside 1.7 Mbit/s of datagrams on a lossy path, a reply of 100 bytes
did not arrive in 30 s.

**Cause.** quinn fills each packet with datagrams first, and its queue was never empty.

**Fix.** The gateway keeps the queue, and gives quinn batches of 4 KiB. After a batch that had to wait, the
streams may send as much.

**Cost.** Busy streams take about half of a congested path from datagrams. A burst of datagrams takes more
system calls.

**Test.** `datagrams_and_a_stream_share_a_congested_path`.
