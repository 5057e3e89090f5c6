# A QUIC client that waited for credit for a whole message hung

Reproduced from the journal by an independent tester of known limits, a model. An idle client had 5,944 or
2,872 bytes of credit for good.

**Cause.** Only data or `DATA_BLOCKED` released the withheld credit. RFC 9000 forbids waiting for that frame.

**Fix.** A timer releases it once the client has sent less than 1 KiB in 4 s.

**Cost.** One more packet for a quiet connection, which then loses the protection of withheld credit until it
has sent 29 KiB. A client that keeps sending small messages on another stream still needs `DATA_BLOCKED` or a
partial write.

**Test.** `test_idle_client_gets_its_whole_window_without_asking`.
