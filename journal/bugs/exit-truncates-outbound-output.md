# The end of a final save to an outbound connection was discarded

Found by an independent tester, a model.

**Symptom.** A server wrote, closed and exited. A destination that was 5 s behind got 835,392 of 1,245,184 bytes and a reset, or on a direct connection a prefix and a clean FIN.

**Cause.** The sidecar waited 1 s for its relays, and its direct sockets ended cleanly at its exit.

**Fix.** It waits for the rest of the save timeout, unless the server has crashed. A direct socket has a linger of 0 until its FIN is queued. The wait for a direct
connection ends at that moment, so a destination that never closes delays nothing.

**Cost.** A destination or gateway that has stalled delays the stop, and a restart on that host, by up to the save timeout.

**Test.** `test_last_output_reaches_a_destination_that_is_behind` and `test_killed_sidecar_resets_a_direct_connection`.
