# A finished upload refused moves until a half-closed server had read it

An independent tester, a model, found it. One such client refused the whole move.

**Cause.** The relay closed its socket with input still in the send queue, which a freeze cannot reach.

**Fix.** It keeps the socket until the server has acknowledged the FIN. That costs one `ioctl` at each connection's end.

**Test.** `test_upload_to_a_half_closed_server_moves` in `tests/test_forward_exits.py`.
