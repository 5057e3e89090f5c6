# `finish_connection` dropped the reset of a stream

Found by an independent tester of the gateway, a model. After `reset` and `finish_connection` in one handler,
the client saw a truncated stream and a clean close.

**Cause.** A reset counted as delivered once quinn had queued it, and a closed connection sends nothing else.

**Fix.** The close waits until each reset is acknowledged, and until quinn has sent its other control frames.

**Cost.** One round trip more for such a close.

**Test.** `test_reset_of_a_stream_precedes_the_finish_of_its_connection`.
