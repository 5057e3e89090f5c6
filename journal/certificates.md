# Identity in certificates, and the cost of a handshake

## Problem

Addresses are reused within milliseconds, so a gateway must check the peer itself. A storm makes one
handshake for each pair of gateway and service: 20,000 at full size.

## Where the check happens

Comparing the peer's identity after the handshake needs only one shared TLS configuration. But every
caller must remember it, and a wrong peer has by then seen the gateway's certificate. The instance id
is instead a parameter of the client configuration, so no connection to a wrong peer ever completes.
Resumption is off, because a resumed session skips the verifier.

## Algorithms

One mutually authenticated handshake, both ends in memory, with a leaf and an intermediate on each
side. Medians of 500, three runs in sequence on a busy machine, so only large differences count
(`cargo test --release -p splice-identity -- --ignored --nocapture`).

| keys, key exchange | µs |
|---|---|
| P-384, X25519 | 2,342 to 2,391 |
| **P-256, X25519** | 457 to 705 |
| Ed25519, X25519 | 374 to 608 |
| P-256, X25519MLKEM768 | 750 to 792 |

Ed25519 was not clearly faster, and WebTransport's certificate hashes need P-256, so one key type
serves everything.

**Mistake.** The first version called rcgen's `KeyPair::generate()` and documented the result as
P-256. It was P-384. No test failed; a profile of a control node showed over a quarter of its time in
P-384. A test now checks the curve.

## Renewal keeps the key

A new key means replacing two files, and a crash between them leaves a node that cannot start. With
the same key, renewal is one rename. The price is that a key is never rotated by itself.
