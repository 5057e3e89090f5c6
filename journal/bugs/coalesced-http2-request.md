# A browser's HTTP/2 request reached the service of another name

An independent tester of routing, a model, found it. With a wildcard certificate, Chromium posted a password for `bank`
on its connection to `shop`.

**Cause.** An `h2` connection was routed once, by its TLS server name. Browsers reuse it for every name that its
certificate covers.

**Fix.** The gateway decodes the client's header blocks and answers a misdirected request with 421. Dropping a block
makes the two HPACK tables differ, so later blocks go on as literals. Refusing `h2` beside a shared certificate was
rejected: it would break gRPC services, and miss a service that is created later. `loona-hpack` was rejected, because an
upgrade must export the table. The state travels in unused fields of transfer format 1. HTTP/3 that a service implements
itself on a `quic` URL is
checked in the same way, stream by stream (`tests/test_http3.py`).

**Cost.** HTTP/2 input is copied twice more, its headers are decoded, its socket stays on epoll, and it holds a table of
4 KiB. Not measured.

**Test.** `tests/test_http2.py`, and `http/http2_tests.rs` of the gateway's core.
