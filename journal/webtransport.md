# WebTransport in the gateway

## Problem

Browsers have no raw QUIC. WebTransport adds an HTTP/3 handshake, control streams, and a header on
each stream and datagram.

## Options

| option | outcome |
|---|---|
| Pass HTTP/3 through, and parse it in the SDK as WebSocket is | HTTP/3 state would enter every checkpoint, and control streams would take tunnel windows. Not built. |
| An async server library | It would own the connection and need a runtime inside a mio worker. Not built. |
| **`web-transport-proto`'s codecs in the gateway** | They decode SETTINGS, QPACK and capsules from slices. About 300 lines connect them to quinn. |

Stream headers are read one byte at a time, so the payload stays in quinn and under its flow control.
Above that layer, one relay serves both protocols, and the same stream tests run on both.

One session per connection keeps a connection equal to one client of one service. The price is that
a browser cannot pool sessions.

A failure closes the QUIC connection. A close capsule could carry the service's code, but a browser
treats every close capsule as a clean close, which would hide lost bytes.
