# Moving QUIC connections to another process

## Problem

quinn cannot export a connection. So an upgrade left every QUIC client in the old process, for hours, with its old code and its own budget, and one QUIC
client blocked an [evacuation](gateway-evacuation.md). A prototype patch had moved 100,481 simulated connections without losing a stream byte, at 10–27 µs to
export and 34–61 µs to import 2.3 KB. It had no part of the gateway in it.

## Decisions

The alternatives were rejected by reasoning. None of them was built.

| question | chosen | rejected |
|---|---|---|
| Encoding of quinn's state | A positional dump. A macro lists each struct's fields in a struct literal, so a new field fails to compile. | A stable format of our own would survive updates of quinn, but needs a second model of loss recovery and streams. `serde` derives cannot make an `Instant` relative. |
| Secrets | rustls's `KeyLog` gives them to the session, which derives all later keys itself. It keeps only the oldest secret that quinn may need. | Patching rustls adds a second patched crate. Keeping the first secret and a count of updates would undo the forward secrecy of key updates. |
| Who routes packets in an evacuation? | The workers. The steering gives them every QUIC packet, and they look an unknown ID up in one table. | Sorting by ID at the TAP device misses the packets that are already in a socket or a mailbox at the export, and those of AF_XDP and of other gateways. Each would get a stateless reset, which is valid, because a group shares that key. |
| Path to the target | The peer port, as Ethernet frames | The forwarding socket has a random port by default, which a firewall between gateways with their own addresses need not admit. |
| Old IDs | The importer retires them with `retire_prior_to`, and keeps table entries until the client has confirmed. | Keeping them costs a hop between workers for each packet, and behind ECMP they would name a gateway that is powered off. |
| Unfinished handshakes | They finish where they began. An upgrade then passes the connection on alone, and an evacuation moves it with its new tunnel. | rustls cannot export a handshake. Dropping it fails a client that has accepted the ServerHello. |
| Congestion window | The window and the threshold move. | The prototype began a new slow start, which stalls a connection whose bytes in flight exceed the initial window. |

**The replaced process can still keep its QUIC clients.** The plan was to delete that, and keep only the successor's half for upgrades from 0.4.0. But a rollback to
0.4.0 needs the other half, and is tested. So does every later release that changes quinn's structs: the offer names the format, and a successor with another one simply does not
ask for the connections. `quic.inherit_connections = false` selects the same path, which keeps it under test without an old binary.

## Traps

| trap | cure |
|---|---|
| quinn retransmits `NEW_CONNECTION_ID` with the current `retire_prior_to`, which killed 90 of the prototype's 400 lossy connections. | A patch clamps it to the frame's sequence number. |
| `reassembly_bytes` sums the capacities of allocations, which differ after an import. A copied sum would underflow. | The import computes it again, and counts each chunk as a copy. |
| The keepalive interval comes from the configuration, and the idle timeout from the handshake. A successor with a longer `keepalive_ms` would let idle clients time out. | The connection carries its interval. |
| Clients choose their first ID, so the importer may know it already. | The import then does not index it. |
| A successor's workers replace their endpoint when the group's secret arrives, and get their listeners only at the commit. | They handle that message before an import, and the QUIC listeners are inherited before the first turn. |
| Each batch of an evacuation made every backend leave its shared link, which only an upgrade needs. | A batch closes only its own channels. |

## What remains

- A packet that follows the client's `Finished` may reach the replaced process just after it has passed that connection on. It is dropped, and the client retransmits its stream data.
- A client that has answered nothing since one upgrade still has IDs of an exited process. If the next upgrade leaves it behind, as a rollback to 0.4.0 does, it is reset.
- A packet that the source of an evacuation forwards loses its ECN mark.
