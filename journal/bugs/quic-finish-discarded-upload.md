# `finish_connection` discarded an acknowledged upload behind a clean close

Found by an independent tester of the gateway, a model. A service that had paused a complete upload of 300 kB
got 66,048 bytes and a reset, while the client got code 0.

**Cause.** The close waited only for the output.

**Fix.** It also waits for input that has arrived. A stream that the client opens after the finish is reset,
where it was ignored.

**Cost.** A paused stream with unread input delays the close. After `linger_ms` it is resumed.

**Test.** `test_finish_waits_for_a_paused_upload_and_refuses_a_later_stream`.
