# A QUIC close code was not sent while the congestion window was full

Found by an independent tester of the gateway, a model. After 30 kB of output, `close_connection(42)` reached
the client as a stateless reset.

**Cause.** quinn applies congestion control to the close while data is pending, and a closed connection
handles no acknowledgement.

**Fix.** A wrapper of quinn's controller reports an unlimited window for a closed connection.
`close_connection` also sends the output that fits the window first, so that a last message is not dropped
needlessly. It cannot wait for the rest, because its code is promised at once.

**Cost.** None.

**Test.** `test_close_code_passes_a_full_congestion_window` and `test_short_output_precedes_a_close_code`.
