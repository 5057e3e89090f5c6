# TLS streams without idle buffers

## Problem

An idle TLS connection should take 6 KiB. rustls's buffered server takes 7.8 kB, and 20.1 kB after
one full record. Its unbuffered server takes 3.6 kB, but leaves all buffers to the caller.

## Decision

`splice-io` uses the unbuffered API with one scratch buffer per thread. A connection allocates only
for a partial record, for plaintext beyond the caller's credit, or for ciphertext that the socket did
not take. A short read or write marks the socket as drained or full, which saves the call that would
return `EAGAIN` (0.4 µs of each message).

A record layer of our own on extracted keys would save rustls's allocation and copies per record. It
was not built at first: it would also have to handle key updates, alerts and key usage limits.
[It came later](tls-record-layer.md), and rustls now runs only the handshake.

## Traps

- The unbuffered server does not expose the server name, so the ClientHello is parsed twice.
- rustls keeps offsets into the unconsumed input. Even a write must pass those bytes again.
- A key update can be emitted in the middle of a batch of records, and must keep its position.
- Linux reports a reset once, and a clean end to the next read. So errors are sticky.
- A process that crashes closes its sockets with FIN, which a plain TCP client takes for a clean end.
  Client sockets therefore have `SO_LINGER` 0 until their output is finished.
