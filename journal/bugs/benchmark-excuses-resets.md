# The benchmark excused resets that Splice must not cause

**Found by** an independent reader of the journal and the history, a model.

**Symptom.** Gate 3 passed any reset that overlapped a pause, `bench matches` counted a reset in the TLS handshake as a
refusal, and no failover test had large WebSocket messages.

**Cause.** The first was never strict, and the others were lost in a refactoring and in a change of the test's client.

**Fix.** A pause under 5 s excuses only a client that gives up by itself. A reset in the handshake ends
`bench matches` again. The WebSocket case is back beside the TCP one, with an asynchronous client.

**Cost.** None.

**Test.** `short_pause_excuses_only_a_client_that_gives_up`, `reset_is_a_refusal_only_after_the_handshake` and
`test_large_messages_of_a_slow_reader_survive_failovers`.
