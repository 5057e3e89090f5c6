# A server's replies to a departed client truncated that client's upload

An independent tester, a model, found it. A client sent 400 KiB behind `--forward` and closed. A server that answers each record then read 30 to 93% of it, and a clean end.

**Cause.** The relay closed its socket once the kernel had taken the input, so the next reply drew a reset that discarded the send queue.
And after 1 MiB of discarded replies it reset the connection, although the server was still reading that queue.

**Fix.** The relay keeps the socket until the server's kernel has all input. Until then it discards replies, 1 MiB at a time, and gives up only after 60 s without progress.
So a server that writes without end, and never reads such an upload, costs the sidecar up to a minute of discarding.

**Test.** `test_discarded_replies_do_not_truncate_an_upload` in `tests/test_forward.py`.
