# Which QUIC library

## Problem

At the fleet's shape a QUIC message cost 2.3 to 2.7 times what a [minimal sealed UDP transport](link-designs.md) needs.
About half of the gateway's time was in user space, spread thinly over quinn-proto's functions. Another library might
touch less memory per packet.

## Measurement

[experiments/quic-libraries](../experiments/quic-libraries) runs each library as an echo server without sockets or a runtime.
The same quinn clients drive all three and check every byte. An echo has 128 bytes, and costs two packets in and one out.
Each batch goes to 16 random connections, and only the server's CPU time counts. Building it needs CMake and libclang for quiche.

```
cargo run --release --manifest-path experiments/quic-libraries/Cargo.toml -- quiche 6250
```

The three runs alternated on one core of a loaded 32-core AMD EPYC VM. Every library has the gateway's initial stream limits and windows.

| | quinn-proto 0.11.19 | quiche 0.30.2 | s2n-quic 1.91.0 |
|---|---|---|---|
| µs per echo, 6,250 connections | 10.3, 10.8, 10.8 | 10.0, 12.4, 9.5 | 17.1, 17.2, 19.5 |
| µs per echo, 100 connections | 3.6, 3.9, 3.6 | 4.4, 7.0, 5.0 | 6.3, 5.7, 6.7 |
| Heap bytes per idle connection | 21,970 | 26,380 | 18,830 |
| WebTransport | The gateway's own, tested with Chromium | None in the library. Its HTTP/3 layer has extended CONNECT, and a `web-transport-quiche` crate exists. | None, and no HTTP/3. Datagrams are an unstable feature. |
| TLS | rustls | BoringSSL, a second stack beside the gateway's | rustls or s2n-tls |

The WebTransport row comes from the libraries' source. No browser was run against quiche or s2n-quic. None of the three has
`RESET_STREAM_AT`.

The comparison has three biases. quiche finds its connection by index, while the others look up a connection ID. Only s2n-quic maintains
its timers inside the measured calls. quinn uses its stock TLS adapter, and [the gateway's adapter](quic-memory.md) saves another 4,000 bytes.

## Decision

quinn-proto stays. quiche is as fast on cold connections, within the noise, and takes about 45% more memory than quinn does in the gateway.
s2n-quic takes the same memory and 60% more CPU time.

The wrong guess was that the cost is particular to quinn. All three are two to three times slower with 6,250 connections than with
100, because each keeps about 20 kB per connection and none of it is cached. No port would remove that.
