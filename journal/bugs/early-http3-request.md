# An HTTP/3 request that preceded SETTINGS reached another service

An independent tester of the gateway's fixes, a model, found it.
A request in the same packet as SETTINGS was not checked.

**Cause.** The filter started at the client's SETTINGS, but QUIC does not order streams.

**Fix.** It checks every bidirectional stream of an `h3` connection. Before SETTINGS, a stream that pauses inside its first
frame type is passed on, as another protocol needs. A second tester, a model, got a request through that way, so the stream is now
rejected once the type turns out to start a request.

**Cost.** It [broke other protocols](other-protocol-under-h3.md) that use the identifier `h3`.

**Test.** `tests/test_http3.py`.
