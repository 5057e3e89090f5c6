# Short connections from one IP stalled a whole unmodified server

Found by an independent tester, a model.

**Symptom.** At 700 connections a second, about 15,000 of 35,000 were answered, and an established client stalled for 20 to 42 s.

**Cause.** The relays' `TIME_WAIT` sockets filled the port range, which each `connect` then scanned on the event loop.

**Fix.** The namespace has `tcp_tw_reuse = 1`. All 35,000 are answered, and the longest stall is 0.02 s.

**Test.** `test_namespace_neither_drops_handshakes_nor_exhausts_its_ports` checks the setting.
