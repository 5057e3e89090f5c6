# Two test failures that the clients caused

## A threaded WebSocket client and a session ticket

`test_most_specific_name_and_longest_path_win[wss]` failed in 2 of 5 runs, with an end of file before the
status line. That looked like a gateway that drops a request which follows the handshake closely.

| server | client | failed handshakes |
|---|---|---|
| Splice | threaded `websockets`, TLS 1.3 | 4 of 190 |
| Splice | threaded `websockets`, TLS 1.2 | 0 of 190 |
| Splice | one thread, TLS 1.3 | 0 of 190 |
| Python, one ticket | threaded `websockets`, TLS 1.3 | 1 of 259 |
| Python, no ticket | threaded `websockets`, TLS 1.3 | 0 of 397 |
| Splice | threaded `websockets`, TLS 1.3, ticket read first | 0 of 700 |

The client reads in one thread and writes in another, on one OpenSSL object. The failure needs both that and
a ticket after the handshake, and it occurs without Splice. The test now reads the ticket before the second
thread starts. TLS 1.2 would also have worked, but would have left routing on TLS 1.3 untested.

## aioquic's draining period

In the first run of the starred guarantee tests as one stage, 72 of 73 passed in 274 s at a load average of
157. In the other, a QUIC client had not reconnected 30 s after a takeover. The gateways had closed all
connections within 2 ms. A TLS client was back after 0.5 s, and the other two QUIC clients after 15.5 s and 25.5 s.

aioquic reports `ConnectionTerminated` only three probe timeouts after the close, and a starved client has
large round-trip samples. That explains the two slow clients. For the third it is an inference, since there is no
capture. The client now reacts to `ConnectionClosing`, which has the same code and no delay. The test's
timeout is unchanged, so a close that the gateway fails to send still fails it.
