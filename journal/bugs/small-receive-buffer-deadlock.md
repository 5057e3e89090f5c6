# An upload hung for good with a small `client_socket_buffer_bytes`

**Found by** a fault test.

**Symptom.** `test_storm_at_an_exhausted_budget_loses_nothing` had stalled once for 30 s at a load of 96. In a loop it did so in 3 of 25 runs, at loads of 18 to 38. One of 200 clients never finished its upload.

**Cause.** Not the budget, of which a third was in use. `ss` showed 6,712 of 8,192 bytes of the gateway's receive buffer filled by five out-of-order segments, nothing to read, and a dropped retransmission at each backoff. The handshake offers a window of 64 KB, and the gateway shrinks the buffer only after `accept`. The kernel dropped a segment inside that window, queued later ones, and then had no room for the missing one.

**Fix.** A receive buffer has at least 32 KiB, which the kernel doubles. The segments behind a dropped one then never fill it. The send buffer and the window's limit still follow the setting.

**Rejected or failed.** The first guess was the test's `connect_ms=1000`. A small window in the handshake would also fix the window scale, and so prevent a bulk transfer's growth.

**Cost.** With a setting below 32,768, a stalled upload holds up to 64 KiB. The default is unaffected.

**Test.** `smallest_buffer_takes_input_that_the_handshake_has_allowed`. The fault test is unchanged.
