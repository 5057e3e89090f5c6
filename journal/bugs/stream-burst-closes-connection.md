# A burst of short QUIC streams behind slow handlers closed a healthy connection

**Found by:** an independent tester of the clients and libraries, a model.

**How it showed:** The connection ended after about 1,040 of 3,000 messages.

**Cause:** A closed stream frees the client's credit while its handler runs, and the libraries close a connection with
1,024 such streams.

**Fix:** The sidecar pauses a connection at 512.

**Cost:** A handler that waits for later input of that connection stalls at that count.

**Test:** `test_burst_of_short_streams_waits_for_slow_handlers` in `tests/test_sidecar_limits.py`.
