# A server without namespaces got a client's own `X-Forwarded-For` inside TLS

**Symptom.** An HTTPS server on a `tcp` URL saw its own host as the peer, took that for a proxy, and believed the client's header.

| option | result |
|---|---|
| Connect from the client's address | That needs `CAP_NET_ADMIN` and a route on the host. Only a local client's loopback address works, and it is now used. |
| Refuse only a ClientHello whose ALPN names HTTP | The client chooses its ALPN, and servers speak HTTP/1 without one. |
| **Refuse every TLS and QUIC handshake of a remote client** | It also refuses protocols that have no such header. `--trusted-proxy` already declares that a client's bytes may pass, so no option is new. |

The check covers what lenient servers accept: any record type first, Go's unchecked record version, and the format of SSL 2. It reads six bytes, and
withholds none. The first byte alone would refuse Minecraft and MongoDB, whose first byte is a length.

**Test.** `test_host_network_takes_encrypted_requests_only_from_a_trusted_proxy` and `tls_is_refused_in_each_form_and_other_binary_protocols_pass`.
