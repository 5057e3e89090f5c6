# A close or reset dropped input that the gateway had already read

Found by an independent tester of the gateway, a model. While a holder was paused, QUIC clients saw
their uploads acknowledged and closed cleanly, and 3 to 65 of 2,800 streams arrived truncated. TCP
clients that sent and then reset lost input in the same way.

**Cause.** The relay read as much as `poll_send_capacity` allowed. The log's capacity could fall before
`send_data`, through chunk allocation or another worker. The rest joined a backlog, which a reset drops.

**Fix.** A gateway logs all data within a stream's credit, so it never has a backlog.

**Cost.** A log may exceed its limit by one read.

**Test.** `gateway_logs_input_that_it_read_before_the_log_capacity_fell` in `splice-proto`.
