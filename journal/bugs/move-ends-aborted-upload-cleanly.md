# A move turned the reset of an outbound connection into a clean end

Found by an independent tester, a model.

**Symptom.** The program aborted an upload to a destination that was behind. After a move, the destination read 1.1 MB of 32 MB and a FIN.

**Cause.** A write had taken the socket's error, so the pause read an end of file.

**Fix.** `detach_socket` asks the stream, which remembers that error. The relay's own `socket_failure` would not do: it also stands for `EPIPE`, where a FIN has preceded the reset.
A direct relay had the same mistake for every error but `ECONNRESET`, such as `ETIMEDOUT`. It now passes on a FIN only after no error or `EPIPE`.

**Test.** `test_aborted_upload_ends_with_a_reset_after_a_move`. The direct relay's case was found by reading, and has no test.
