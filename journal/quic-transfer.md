# Moving QUIC connections to another process

## Problem

quinn cannot export a connection. So an upgrade left every QUIC client in the old process, for hours, with its old code and its own budget, and one QUIC
client blocked an [evacuation](gateway-evacuation.md). A prototype patch had moved 100,481 simulated connections without losing a stream byte, at 10–27 µs to
export and 34–61 µs to import 2.3 KB. It had no part of the gateway in it.

## Decisions

These alternatives were rejected by reasoning, and not built.

| question | chosen | rejected |
|---|---|---|
| Encoding of quinn's state | A positional dump. A macro lists each struct's fields in a struct literal, so a new field fails to compile. | A stable format of our own would survive updates of quinn, but needs a second model of loss recovery and streams. `serde` derives cannot make an `Instant` relative. |
| Secrets | rustls's `KeyLog` gives them to the session, which derives all later keys itself. It keeps only the oldest secret that quinn may need. | Patching rustls adds a second patched crate. Keeping the first secret and a count of updates would undo the forward secrecy of key updates. |
| Who routes packets in an evacuation? | The workers. The steering gives them every QUIC packet, and they look an unknown ID up in one table. | Sorting by ID at the TAP device misses the packets that are already in a socket or a mailbox at the export, and those of AF_XDP and of other gateways. Each would get a stateless reset, which is valid, because a group shares that key. |
| Path to the target | The peer port, as Ethernet frames | The forwarding socket has a random port by default, which a firewall between gateways with their own addresses need not admit. |
| Old IDs | The importer retires them with `retire_prior_to`, and keeps table entries until the client has confirmed. | Keeping them costs a hop between workers for each packet, and behind ECMP they would name a gateway that is powered off. |
| Unfinished handshakes | They finish where they began, and the connection then moves with its new tunnel. | rustls cannot export a handshake. Dropping it fails a client that has accepted the ServerHello. |
| Congestion window | The window and the threshold move. | The prototype began a new slow start, which stalls a connection whose bytes in flight exceed the initial window. |

**The replaced process can still keep its QUIC clients.** The plan was to delete that, and keep only the successor's half for upgrades from 0.4.0. But a rollback to
0.4.0 needs the other half, and is tested. So does every later release that changes quinn's structs: a summary names the format, and a successor with another one simply does not
ask for the connections. `quic.inherit_connections = false` selects the same path, which keeps it under test without an old binary.

## When an upgrade moves them

The first version exported QUIC tunnels inside the upgrade's freeze, beside those of TCP. It was exact, but it froze every client for the whole transfer, and a gateway
with enough connections would have exceeded `timeouts.upgrade_ms`. It also needed a second record, for connections whose handshake ended after the commit.
The second version leaves them in the replaced process at the commit, as before, and then moves a batch at a time. It costs a new link for each tunnel.

Each pair of stalls is one run of `workloads/gateway-upgrade.toml` with 5,000 raw QUIC clients, four workers and three upgrades, on a **debug build** with a load average of 100 to 190
on 32 vCPUs. No run had a reset or a wrong byte.

| design | freeze, ms | the old process exits after | QUIC stall p50 / p99, ms |
|---|---|---|---|
| They stay behind | 3 to 4 | its last client | 10 / 21 |
| Inside the freeze | 527 to 627 | not recorded | 655 / 1,196 |
| In batches | 4 to 7 | 1.9 to 2.3 s | 148 / 1,180, and 272 / 1,720 under `perf` |
| In batches, SHA-256 optimized | 3 to 10 | 1.0 to 1.7 s | 52 / 490, and 77 / 758 |
| The same, each batch waits for the previous import (chosen; load average 260) | 3 to 8 | 4.6 to 5.8 s | 13 / 428, and 14 / 354 |

The same clients in `workloads/gateway-evacuation.toml` moved in 6.0 s (2,489) and 8.7 s (4,962), with a stall of 36 / 481 ms.
These stalls only bound the product's. The top of the workers' profile was unoptimized SHA-256, of which an import needs about 35 HMACs for its keys and new IDs.
Optimizing it showed a second cause: the next batch was requested before the last was imported, so tunnels stalled in the workers' mailboxes.

## The stall at 15,000 clients

A release build on an idle machine had a stall p99 of 157 to 182 ms in an upgrade of 15,000 QUIC clients, and 49 to 84 ms with 5,000. It was 6 to 10 ms when they stayed behind.
An evacuation had 119 to 167 ms. We suspected packets that the forwarding sockets drop, and their probe timeouts. A timeline of the batches, on a busy machine, showed a simpler cause:

| step for the largest tunnel, with 1,196 clients and 2 MB | ms | it blocks |
|---|---|---|
| Select the batch | 0.3 | The exporter's worker |
| Encode and free the connections | 66 | The exporter's worker |
| Send and decode the record | 10 | |
| Import the connections | 116 | The importer's worker |

A batch had "about 64" clients, but never less than a tunnel, and a tunnel had all of a service's clients on its worker. Each step was one turn, so a quarter of the gateway's clients
waited with it, and that set the p99. The importer's next turn then issued new IDs to all 1,196. In an evacuation, the target also imported every connection once more, as a check, on the thread that forwards packets.
The profile had no peak: `malloc` and `free`, page faults of the new heap, and the key derivation. So the number of clients in one step had to shrink.

| change | reason |
|---|---|
| A tunnel takes at most 256 QUIC clients | A gateway with enough workers already gave a service one tunnel for every 256 clients. Two tunnels of a worker still share a socket. |
| Exported connections are freed 32 a turn | Freeing was about half of the export's profile. |
| New IDs go to one client every 0.2 ms | The old ones work meanwhile. |
| The evacuation's check uses up to 8 other threads | It keeps the check, which lets a target refuse a batch before the commit. |
| Each entry is boxed at once | A growing vector copied kilobytes for each client, into new pages. |

Each row is one run of a release build with timing logs, on an idle machine with 32 vCPUs. All rows have the last four changes, which were not measured apart.
No run had a wrong byte. An export took 20 µs a client, and an import 43 to 49.

| operation | limit of a tunnel | clients imported in a turn | stall p50 / p99 / max, ms | turns over 10 ms | link packets per message |
|---|---|---|---|---|---|
| Upgrade | None | All | 8.7 / 158 / 248 | 372 | 0.42 |
| | None | 32 | 5.0 / 114 / 155 | 15 | 0.42 |
| | **256 (chosen)** | **All** | 5.3 / 33 / 74 | 119 | 0.47 |
| | 256 | 32 | 4.6 / 34 / 135 | 12 | 0.47 |
| | 128 | All | 5.2 / 24 / 87 | 31 | 0.52 |
| Evacuation | **256 (chosen)** | **All** | 16 / 877 / 1,221 | 222 | 0.50 |
| | 256 | 32 | 16 / 1,737 / 2,425 | 99 | 0.50 |
| | 128 | All | 148 / 3,654 / 7,602, with 4 failed dials | 63 | 0.53 |

So the limit is the whole gain in an upgrade: the other four changes alone left the p99 where it was. It costs 12% more link packets on this workload, and 128 would cost 24%.
Importing over several turns (`experiments/quic-sliced-import.patch`) frees the bystanders, but lengthens the tunnel's own stall, and leaves the p99.

**The evacuation of 15,000 is unsolved.** Its stalls in those runs are far longer than any turn. We feared a regression, and so alternated the old and the new code, twice each, in builds without LTO:

| QUIC clients | load average | old p99, ms | new p99, ms |
|---|---|---|---|
| 8,000 | 40 to 130 | 141, 112 | 72, 32 |
| 15,000 | 19 to 27 | 1,729, 239 | 2,114 with 2 failed dials, 87 |

Release builds of `29e4722d` (old) and `a2bdc464` (new) then alternated on an idle 32-core EPYC, with 15,000 clients and no timing logs. Every run was valid and passed every gate, without a reset.

| figure | old | new |
|---|---|---|
| Stall p50, ms | 38, 12, 18 | 11, 13, 6.8 |
| Stall p99, ms | 426, 136, 528 | 72, 107, 65 |
| Longest stall, ms | 647, 279, 778 | 131, 135, 130 |
| Gateway µs per message | 50.1, 48.3, 49.2 | 45.8, 48.6, 45.0 |
| Link packets per message | 0.49, 0.47, 0.48 | 0.51, 0.51, 0.52 |

**So the feared regression did not appear:** the new median p99 is a sixth of the old one, and its worst run is better than the old code's best. The builds differ in more than the limit.
The 877 ms did not recur, and the old code's 119 to 167 ms had understated its range. The target of 20 ms is still missed.

Both versions have collapsed in some runs at 15,000. With 2,000 clients the source's evacuation thread used 17% of a core, which extrapolates to more than a core there.
That thread reads each packet from the TAP device, injects it for a worker,
gets it back, and sends it to the target. The batches wait in the same queue, so each further batch would prolong the overload. Letting QUIC packets bypass the TAP device is untried.

We rejected two designs by reasoning. Importing in other threads would leave the connections in heaps that no worker reuses. Copying idle connections ahead of the freeze would put two copies of a key in use.

## Traps

| trap | cure |
|---|---|
| quinn retransmits `NEW_CONNECTION_ID` with the current `retire_prior_to`, which killed 90 of the prototype's 400 lossy connections. | A patch clamps it to the frame's sequence number. |
| `reassembly_bytes` sums the capacities of allocations, which differ after an import. A copied sum would underflow. | The import computes it again, and counts each chunk as a copy. |
| The keepalive interval comes from the configuration, and the idle timeout from the handshake. A successor with a longer `keepalive_ms` would let idle clients time out. | The connection carries its interval. |
| Clients choose their first ID, so the importer may know it already. | The import then does not index it. |
| After two upgrades, a silent client's IDs name neither the newest process nor the one that has its connection. | The offer lists the IDs that are not retired yet, with their process. |
| Each batch of an evacuation made every backend leave its shared link, which only an upgrade needs. | A batch closes only its own channels. |
| A rollback to 0.4.0 beside a stopped predecessor lost the batch that this one sent afterwards: 7 of 36 clients. | The upgrade names each unanswered request, in a message that 0.4.0 cannot read. |

## What remains

- A packet that waits for its batch can be overtaken by later ones, which reach the importer directly. The history checker saw that reorder one datagram.
  Keeping the order needs a barrier between both paths, and a further round trip in each stall.
- The clients of one tunnel stall together, as those of TCP do in an evacuation.
- A packet that the source of an evacuation forwards loses its ECN mark.
