# A client's own `X-Forwarded-For` reached a forwarded server

Found by an independent tester, a model.

**Symptom.** It did on `tcp`, on QUIC, in HTTP/1 on `tls`, and in the second request on a `wss` URL with its own ALPN identifier. On that URL a short first message also hung.

**Cause.** Only servers without namespaces had the rewriter for streams that the gateway does not split. On `wss` the sidecar assumed one request for each stream.

**Fix.** Every URL but `ws` has that rewriter. The sidecar does not know a stream's ALPN identifier, and now need not. After a request with `Upgrade`, bytes that cannot begin a request end the rewrite,
so WebSocket frames are not scanned.

**Cost.** HTTP requests on those URLs gain four headers. `--trusted-proxy` turns that off. The CPU time was not measured.

**Not covered.** TLS that a server in namespaces terminates itself. It sees the client's real address as its peer.

**Test.** `test_server_gets_no_claim_on_a_raw_url`.
