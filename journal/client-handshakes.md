# Cheaper handshakes after a gateway crash

## Problem

A crashed gateway's 50,000 clients reconnect to the others at once. Each gateway had its own ticket key, so
none could resume. A client that listed P-384 after X25519 also got a HelloRetryRequest, because rustls
ranks the offered groups by strength, whichever of them has a key share. That cost a round trip and the
slowest key exchange.

## Ticket keys

| option | why not |
|---|---|
| Derive a key for each hour from the cluster's constant secret | No coordination, but a backup or a removed gateway could decrypt every past and future TLS 1.2 session. It also depends on clocks. |
| Rotate a key through the Raft log | Old keys stay in logs, snapshots and backups. |
| Keep it in the leader's memory, and let gateways poll | Chosen. |

A new leader draws a new key. Gateways keep the old ones, and start to encrypt with a new key only after two
polling intervals, when all have it. A gateway that starts after a change of leader cannot resume the
sessions from before it, which costs a full handshake and nothing else.

## Key exchange

rustls does not show which groups have key shares. Clients send one for their first group, so each handshake
gets a configuration with only the first group that the gateway supports. Dropping P-384 altogether would have
been shorter, but would refuse clients that offer nothing else.

## Ticket nonces

wolfSSL, as Debian builds it, failed its first read on TLS 1.3: it refuses a ticket whose nonce exceeds 8 bytes,
and rustls sends 32 with no option.

| option | result |
|---|---|
| No tickets for clients that look like wolfSSL | A fingerprint misses the next library, and those clients need resumption most. |
| A fork of rustls | One changed line, and every security update by hand. |
| Truncate the nonce in the provider's HMAC and record encrypter | Chosen. Both are public traits, and the ticket's contents do not change, so tickets resume across releases. |

It depends on how rustls splits the fields of `HkdfLabel`. If that changes, resumption fails, which the tests notice.
RFC 8446 section 4.6.1 needs the nonce to be unique only among one connection's tickets, for which 8 random bytes suffice.
A unit test compares the key schedule with the provider's own.
