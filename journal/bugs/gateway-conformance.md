# Five small faults at the gateway's ports

| fault | cause | fix |
|---|---|---|
| 16 idle connections blocked `/ready` for 10 s. | The listener stopped accepting at its limit. | It shares the DNS listener's loop, which closes the oldest connection. |
| A DNS response cleared the DO bit. | It had default EDNS flags. | The bit is copied. |
| An unknown QUIC version with a connection ID above 20 bytes got no Version Negotiation. | quinn's ID type holds 20 bytes. | The gateway answers unknown versions itself. |
| A TLS server name with a port or brackets got a reset without a cause. | rustls 0.23 refuses the name, and its alert was discarded. | The client gets `unrecognized_name`, and the close log explains it. |
| In `splice lab`, a retransmission timeout sent a flow to another gateway. | A virtual link passes the sender's new flow hash to the router. | The lab sets `net.core.txrehash` to 0. |

OpenSSL servers accept those server names, although RFC 6066 forbids them. rustls has no option for that, and an edited ClientHello would fail the
transcript check. It cannot be [patched like quinn](../quinn-patches.md), because other libraries depend on its types.

**Test.** `tests/test_gateway_conformance.py`, `response_copies_the_dnssec_ok_bit` and `test_server_name_with_a_port_gets_an_alert`.
