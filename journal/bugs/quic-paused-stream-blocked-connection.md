# A paused QUIC stream blocked the other streams of its connection

Found by an independent tester of the gateway, a model. Beside a paused upload, another stream stopped for
good after 256 KiB, also in Chromium.

**Cause.** The receive window shrank after 2 s although the paused stream filled it, and could not grow until
the shrink was complete. Four paused streams also filled the largest window.

**Fix.** The window does not shrink while a stream is blocked, may grow during a shrink, and may take a
quarter of its pool. Streams that wait for the tunnel to open them count as blocked.

**Cost.** At the default budget, one connection may reserve 8 MiB instead of 2 MiB. Paused streams that fill
those still block it.

**Test.** `test_paused_streams_leave_credit_for_a_slow_one`, and `requestBesidePausedUpload` in Chromium.
