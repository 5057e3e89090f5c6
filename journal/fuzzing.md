# Coverage-guided fuzzing

## Problem

The parsers had only property tests, which get no coverage feedback and mostly change one byte.
One of them, `damaged_checkpoint_never_panics_or_activates`, accepted an activation whenever the damaged
bytes decoded, because it ran below the layer that has the checksum.

## Reaching private parsers

These options were compared by reasoning.

| option | result |
|---|---|
| Export each parser behind a feature | About ten modules would need new visibility only for tests. |
| Make the targets workspace members | Every test build would compile libFuzzer's C++. |
| A workspace of its own that includes private modules by path | Chosen. The product gained one hidden function, `replay_transfer`. A moved module breaks a target, so CI compiles them. |

Targets recompute checksums, or no mutation would reach a decoder. Most also check a property: the same
result for any split of the input, a stable round trip, a balanced budget, or equal output with and
without moves. `transfer` checks only for panics, hangs and excessive allocation.

## Results

Each target's last run took 600 s and failed on no input. Each had one low-priority process on a 32-core
machine at a load average of 50 to 150, and so less than a core. Debug assertions and overflow checks were
on. Sanitizers were off, since they need a nightly toolchain.

| target | executions | covered edges | corpus |
|---|---|---|---|
| `backup` | 5,151,137 | 6,839 | 3,155 |
| `client_packet` | 28,042,331 | 419 | 466 |
| `http_exchange` | 5,031,358 | 795 | 1,188 |
| `link` | 4,345,942 | 2,030 | 1,423 |
| `service_input` | 517,328 | 4,170 | 1,228 |
| `sidecar` | 671,141 | 4,928 | 1,129 |
| `text` | 11,833,188 | 773 | 703 |
| `transfer` | 3,011,945 | 5,095 | 1,535 |
| `webtransport` | 13,902,636 | 723 | 1,198 |

Earlier runs found one fault in the product. A checkpoint with a valid checksum said that a broadcast was
partly delivered, and the gateway's next frame was not a broadcast. The received position advances only when
no broadcast is in progress, so the instance applied that frame forever. It is now a protocol error.
`qpack`, which gets the input directly and inside HTTP/3 frames, did not fail.

Four other results were faults of the targets:

- `link` hung, because the fixture waited for a pipe with an incomplete message to empty.
- `link` panicked when a redirect named an instance that the fixture does not have.
- `transfer` ran under 100 inputs a second, because a mutated size hint made it touch 256 MiB. With the hint
  bounded, it ran about 8,000.
- `transfer` ran timers in a target that was not active, which an instance never does.

## Not covered

There is no target for the headers of WebTransport streams and datagrams, QUIC connection ids and the
forwarding envelope, the decryption of Initial packets, the gateway's upgrade channel, Raft records, the
sidecar's hello, command-line values, or the frame parsers of the Python, TypeScript and Go libraries.
`service_input` stops at 512 bytes and most other targets at 4 KiB, so the size limits are left to unit tests.
No bugs were seeded to show that each target's properties can fail.

## The damaged checkpoint

The test now flips every bit of a real transfer, and truncates it at every byte. The target must neither
stage nor run, and the undamaged transfer must run. It fails when the checksum comparison is removed.

## More targets

Five more targets, and the two that changed, each ran for 600 s at idle priority on a busy machine, and failed on no input.

| target | executions | covered edges | corpus |
|---|---|---|---|
| `tls_records` | 2,623,732 | 316 | 387 |
| `dns` | 14,865,331 | 2,878 | 1,740 |
| `upgrade` | 41,370,286 | 3,583 | 2,609 |
| `log_record` | 59,091,704 | 3,428 | 2,980 |
| `manifest` | 192,327 | 5,258 | 1,899 |
| `http_exchange` | 9,145,918 | 1,445 | 1,879 |
| `client_packet` | 22,369,340 | 395 | 517 |

`tls_records` encrypts its input with the peer's keys, since random bytes would end at the first tag. Its fragments have at
most 255 bytes. `manifest` goes through files, and is slow for that. `upgrade` decodes every layout of a tunnel and continues
its HTTP exchanges, but does not import the tunnel, whose checkpoint `transfer` covers.

## An audit of the parsers

A search of the source for decoding functions found parsers without a target. `client_packet` now also has the header and the
decryption of an Initial, a connection ID's gateway and process, and the forwarding envelope. `webtransport` has stream headers,
`sidecar` the hello, `transfer` a replica's records, and `text` option values. `ethernet_frame`, `ticket` and `program_imports` are new.

Each of these eight ran for 600 s at optimization level 1 in one low-priority process, and failed on no input. The replica has no
seed of its own.

| target | executions | covered edges | corpus |
|---|---|---|---|
| `client_packet` | 29,822,000 | 1,203 | 551 |
| `ethernet_frame` | 707,854,632 | 142 | 29 |
| `program_imports` | 151,458 | 5,399 | 1,005 |
| `sidecar` | 1,226,473 | 6,360 | 1,188 |
| `text` | 8,564,052 | 3,506 | 5,186 |
| `ticket` | 164,009,721 | 181 | 36 |
| `transfer` | 4,742,386 | 7,399 | 1,880 |
| `webtransport` | 58,712,292 | 967 | 1,547 |

## The upgrade socket, datagrams and tokens

That audit left out the packets of the upgrade socket, the prefix of a WebTransport datagram, a replica's probes, the dashboard's
token and a template's ports. Each target below ran for 600 s in one low-priority process, and failed on no input.

| target | executions | covered edges | corpus |
|---|---|---|---|
| `upgrade_socket` | 3,443,368 | 4,096 | 1,870 |
| `webtransport_session` | 28,638,552 | 1,038 | 949 |
| `signed_token` | 26,761,966 | 125 | 74 |
| `text` | 6,709,614 | 3,497 | 5,543 |
| `transfer` | 4,296,031 | 5,971 | 1,977 |

`webtransport_session` runs the gateway's whole session on a fake connection, which needed no change to the product and also covers
streams that overtake the request. It found two seeded bugs within seconds: a datagram's index compared as one byte, and a stream
of a later session accepted. `upgrade_socket` sends real packets but no descriptors, and repeats four layouts whose modules need
the rest of the gateway.

No target covers what a library parses whole: certificates, the API's JSON and configuration files. Nor does one cover what the
agent reads from `/proc` and from its own file names, or the parsers in `tools/`.
