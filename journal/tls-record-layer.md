# A TLS record layer whose state can be exported

## Problem

A gateway upgrade must continue each TLS connection in another process. rustls exports keys and sequence
numbers, but not the secrets from which a KeyUpdate derives the next key, and it imports nothing. It also
allocates for each record, and keeps [3.6 kB](tls-streams.md) for an idle connection.

## Options

| option | outcome |
|---|---|
| Kernel TLS, whose state travels with the socket | Not built. Key updates still need the secrets in user space, and a kernel without it needs a second record path. |
| Keep rustls's `KernelConnection` for key updates | Rejected: it cannot be serialized. A client keeps it only until its first data, to store tickets. |
| A record layer on aws-lc's AEAD, after a rustls handshake | Built. The traffic secrets come from a `KeyLog` of each connection. |

## Decisions

- **rustls gets one record at a time.** Otherwise it would process a KeyUpdate that arrived behind Finished,
  and the logged secret would be one generation old. Our next update would then repeat a key with sequence
  number 0. As a second defence, the IV is derived from the logged secret and compared with the extracted one.
- **The sequence number is the usage count.** At the cipher suite's limit, TLS 1.3 sends a KeyUpdate. TLS 1.2
  has none, so the write fails and the client is reset, which cannot be mistaken for a clean end.
- **One KeyUpdate answers all requests**, before the next data. A peer that does not read cannot grow the output.
- **A key is expanded for each short record.** In a profile of 6,250 clients, the first accesses to the two
  600-byte AEAD contexts took 1.0 µs a message. Their addresses are private to the library, so they cannot be
  prefetched. Sealing 129 bytes takes 196, 198, 195 ns with a cached context and 432, 429, 427 ns with a new
  one. After a record of 1 KiB the context is kept.

[The cost of the TLS path](tls-path-cost.md) has the gains.

## Tests

`openssl s_client` is the peer for all six combinations of version and cipher, through a relay that splits
records. The state is serialized and imported before every read and write. The tests failed, as they should,
when the import dropped the partial record, and when the label of the key update was changed.
