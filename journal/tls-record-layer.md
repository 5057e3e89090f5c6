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
  has none, and [no limit](#two-limits-that-reset-honest-clients).
- **One KeyUpdate answers all requests**, before the next data. A peer that does not read cannot grow the output.
- **A key is expanded for each short record.** In a profile of 6,250 clients, the first accesses to the two
  600-byte AEAD contexts took 1.0 µs a message. Their addresses are private to the library, so they cannot be
  prefetched. Sealing 129 bytes takes 196, 198, 195 ns with a cached context and 432, 429, 427 ns with a new
  one. After a record of 1 KiB the context is kept.

[The cost of the TLS path](tls-path-cost.md) has the gains.

## Two limits that reset honest clients

**Control records.** 64 consecutive records without data ended a connection, so a client that only receives
was reset at its 33rd key update. Resetting the count when the gateway sends data would still reset an idle
client. The count now restarts whenever the socket is drained. It bounds the work of one read, which was its
purpose: a hostile client could always restart it with one byte of data.

**2^24 records on TLS 1.2.** rustls's limit keeps AES-GCM's distinguishing advantage below 2^-60 if every
record has 16 KiB. TLS 1.2 cannot change its key, so a game at 60 records a second was reset after three days.
Counting bytes instead would move the reset to 256 GiB. We removed the limit: the advantage grows with the
square of the bytes, and is still 2^-40 after 256 TiB on one connection. Nonces still never repeat, because the
sequence number has 64 bits. TLS 1.3 keeps the limit, and updates its key.

## Tests

`openssl s_client` is the peer for all six combinations of version and cipher, through a relay that splits
records. The state is serialized and imported before every read and write. The tests failed, as they should,
when the import dropped the partial record, and when the label of the key update was changed.
