# A burst of connections to an unmodified server reset accepted clients

Found by an independent tester, a model.

**Symptom.** Of 2,000 simultaneous clients, 20 to 40% were reset with a backlog of 128.

**Cause.** The namespace had SYN cookies. The relay's `connect` succeeded, the full accept queue dropped its first segment, and the kernel reset the second.

**Fix.** The namespace has `tcp_syncookies = 0`, so a relay repeats its SYN. 0 of 4,000 clients fail. Connects are not paced, so some wait for a retransmission.

**Test.** `test_namespace_neither_drops_handshakes_nor_exhausts_its_ports` checks the setting.
