# Upgrading a gateway with its connections

## Problem

Services moved without losing a client, and then each patched gateway reset all of its own. Release 0.1.0
offered a drain, or a second gateway on the same port. Both keep the old binary for as long as the longest
session lasts. Envoy, HAProxy and Pingora have the same limit, because they pass only listeners.

The target was no reset, and a stall p99 of 100 ms with 15,000 busy TLS clients.

## Decisions

The alternatives in this table were rejected by reasoning, and not built.

| question | choice | alternative, and why not |
|---|---|---|
| When does ownership change? | One commit, after the successor has decoded and registered everything. | One tunnel at a time would shorten each stall. But a new binary that fails on the tenth tunnel would then own nine, and a failed upgrade is the case that matters. |
| What is the commit? | The success of the successor's `sendmsg`. At its timeout, the predecessor shuts the Unix socket down and reads what is queued. The kernel orders the two. | A commit that the predecessor sends loses every client if the successor died just before. A timeout alone lets both processes encrypt with the same nonce. |
| Links | They move, with their TLS state and cursors. | Tunnels can resume on new links, which needs less code. But hundreds of handshakes on each worker would then be part of the stall. |
| Unfinished TLS handshakes | The predecessor finishes them, and sends each connection afterwards. Every connection without a tunnel takes that path, so none can be missed between two workers. | Waiting for them lets one slow client delay the upgrade. rustls cannot export one. |
| QUIC | It stays in the predecessor. quinn has no way to export a connection. A masked byte of the connection ID names the process, and the successor forwards by it. | Steering by process in the kernel needs both processes' sockets in one `SO_REUSEPORT` group, and each exit renumbers that group. |
| A service with both kinds of client | Always two tunnels, at the cost of one more link. | A tunnel cannot be split, because its log has the frames of all its streams. |
| The predecessor's map | It watches control itself, and reports its version. The successor confirms the lowest. | Relaying the map needs a second way to recover from a gap. |
| A crashed successor | Predecessors exit with it. All share the lock file, so a restart proves that all have exited. | A surviving predecessor would have links that no heartbeat accounts for. |
| systemd | `ExecReload` starts the successor, and the predecessor sends `MAINPID`. | A signal cannot tell the operator that the upgrade failed. |

## What the design first missed

- A successor that is stopped before the commit holds a copy of every descriptor. Closing a fenced link would
  then not discard its queue. The predecessor now kills it before it applies another map change.
- SIGTERM to an uncommitted successor was handled after the commit, and shut the gateway down. The handler is
  now installed just before the commit.
- A link's `Hello` gives the instance two timeouts, so an inherited link kept the old values. Such links are
  dialled again, a few each second.
- Starting the workers before the listeners shortened the stall, but the successor then read its UDP sockets
  before it counted as accepting. One run with 34 upgrades showed four refused QUIC clients.
- Closing a shared socket does not remove it from epoll, and `shutdown` on a shared listener stops it for both.

## The stall

The first version missed the target: `bench run workloads/gateway-upgrade.toml` gave a p99 of 138 ms in the
median run, with four workers and freezes of 43 to 131 ms. I expected serialization and key expansion to
dominate. Two profiles of the successor showed neither among the first ten entries:

| part of the import | CPU time of all threads, ms |
|---|---|
| Page faults, and `mprotect` as malloc grows its arenas | 64, 79 |
| Adding the sockets to epoll, at least | 37, 37 |
| Receiving descriptors | 17, 16 |
| Total | 208, 255 |

So I tried touching the heap before the freeze, and in addition adding the sockets to epoll after the commit,
128 in each turn. Each run has four upgrades of a shortened workload. The machine's load average was 45 to 113
on 32 cores, and the variants ran alternately.

| variant | median freeze of each run, ms | stall p99 of each run, ms |
|---|---|---|
| First version | 60, 79, 62 | 106, 119, 109 |
| Heap touched first | 45, 46, 58 | 78, 89, 136 |
| Also epoll after the commit (`experiments/upgrade-deferred-registration.patch`) | 41, 27, 46 | 95, 73, invalid |

The invalid run reset clients. I suspected the variant, but in two repetitions the resets began before the first
upgrade, and the gateway logged `handshake_limit`: my shortened ramp was too steep for the loaded machine.

I kept the second variant. The third shortens the freeze but not clearly the stall, since it only moves the
work, and a registration that fails after the commit would cost a client.

## Result

These runs use the full workload, four workers, epoll and a release build without LTO, at a load average of 99
to 115. Each has three upgrades, one of them during a storm. All gates passed, with no reset.

| seed | freezes, ms | stall p99, ms | p99.9, ms |
|---|---|---|---|
| 1 | 60, 72, 62 | 107 | 140 |
| 2 | 62, 58, 52 | 96 | 117 |
| 3 | 41, 51, 46 | 80 | 96 |

The median run meets the target narrowly, and the worst misses it. The freeze grows with the connections of the
busiest worker: one worker with all 15,000 froze for 119 to 149 ms. That worker could not carry the load on this
machine, and lost handshakes before the first upgrade, so its run gives no stall figure. A quiet machine and
the cost of forwarding QUIC packets are not measured.

Three runs with 3,000 clients of all five protocols, 5 s sessions, repeated moves of every service and an
upgrade every 0.3 s passed all gates.

## Replaced processes as part of the node

A replaced process reported only its map version and connection count. So control never moved a holder that only its
QUIC clients could not reach, and takeovers waited for a process that still dialled the old `control_addresses`.

| option | result |
|---|---|
| Each process sends heartbeats | Control keeps one per gateway, so they would overwrite each other. |
| Transfer format 2, with a reader for format 1 | Release 0.2.0 reads only its own version, so the documented rollback would need a drain. |
| Format 1 with two more variants that carry JSON | Chosen. |

A predecessor of release 0.2.0 exits on an unknown directive, while a successor only logs an unknown report. So a process
first sends a summary unasked, and only one that has done so is polled. Each poll carries the settings, so a lost one costs nothing.
A chain of seven upgrades between the two releases, in both directions and with a move after each, kept every TCP, TLS,
WebSocket, QUIC and pipelined HTTP connection.

The relay, the HTTP exchange and the destination now convert to layouts in `upgrade/format.rs`. The other types in the
format are export types already, or belong to the link and checkpoint formats. Golden samples pin all of them.

## In the simulator

The simulator runs the two state machines, with a successor that may exit at any step and a timeout that may race the commit.
Of eight bugs that a review had placed in the gateway, seven had passed the Rust tests. Five are now seeded bugs or fall on the
line of one, and unit tests catch the three in `UpstreamState`.

Its first runs found no fault in the product, and one harmless leftover: a process that exits leaves its last unacknowledged
frame at the instance until the tunnel timeout. The simulator's processes wait for that acknowledgement, so that its leak check stays exact.

The expectation was that one relay for TCP and QUIC would shrink the source. It grew by about 500 lines, and the state machines
added 200. The two transports shared less than it seemed, and the socket traits and layouts cost more than that saved.
