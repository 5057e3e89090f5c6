# A client's own `X-Forwarded-For` reached a forwarded server

Found by an independent tester, a model.

**Symptom.** It did on `tcp`, on QUIC, in HTTP/1 on `tls`, and in the second request on a `wss` URL with its own ALPN identifier. On that URL a short first message also hung.

**Cause.** Only servers without namespaces had the rewriter for streams that the gateway does not split. On `wss` the sidecar assumed one request for each stream.

**Fix.** Every URL but `ws` has that rewriter. The sidecar does not know a stream's ALPN identifier, and now need not. After a request with `Upgrade`, bytes that cannot begin a request end the rewrite,
so WebSocket frames are not scanned.

**A regression of the first fix.** That rewriter scanned a stream for its whole life if the first line had a path, a link or `http/`, and let a space match a hyphen.
The tester showed resets of memcached, inline Redis, RTSP and a chat. Now the scan needs an HTTP version in the first line, or a line such as `GET /` that a header follows directly.
Only a token is a header's name, and a malformed head is scanned instead of refused. This applies without namespaces too, where release 0.5.0 had the same resets.
Waiting for the server's first answer was rejected, because RTSP has such a header in its first request.

**Cost.** HTTP requests on those URLs gain four headers. `--trusted-proxy` turns that off. The CPU time was not measured.

**Not covered.** TLS that a server in namespaces terminates itself. It sees the client's real address as its peer. Nor is a server covered that parses HTTP after a line which
the rewriter takes for another protocol, such as one of RTSP. Exact bytes rank higher.

**Test.** `test_server_gets_no_claim_on_a_raw_url` and `other_protocol_in_a_raw_stream_passes_unchanged_and_at_once`.
