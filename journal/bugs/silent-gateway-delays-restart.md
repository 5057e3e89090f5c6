# An idle outbound connection at a silent gateway delayed a restart by 65 s

Found by an independent tester, a model. It was a regression of the wait for a final save's output, and never released.

**Symptom.** A server had one listed connection with nothing unsent, and its gateway was paused. After `service restart` or an exit with 0, the service had no holder for 65 s. Release 0.5.0 took 2 s and 6 s.

**Cause.** The sidecar waited for the end of every session within the save timeout, although only the stream's end was unacknowledged.

**Fix.** A session records the log position of its last payload. The sidecar waits only while that is unacknowledged or a socket has unread output, and then 1 s for the streams' ends.
The first attempt still waited, because a gateway acknowledged a small write only at the next ping, up to 2 s later. A session with unacknowledged payload now pings every 100 ms.
The successor's writes are ordered by the outbound fence, not by this wait.

**Cost.** If the gateway returns later, the destination may get a reset after the last byte in place of a FIN, as in 0.5.0. Bytes that a silent gateway has not acknowledged still delay the exit, because it may return.

**Test.** `test_idle_connection_at_a_paused_gateway_does_not_delay_an_exit`.
