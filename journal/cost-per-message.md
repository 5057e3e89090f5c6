# Measuring the cost of a message

## Problem

`bench peers` gave Splice 2.9 times the better peer, with 800 connections a link and whole rooms on one
gateway. [The study of link designs](link-designs.md) found 1.5 at the fleet's shape. Work on the data
path needs that shape in the shipped benchmark, and a cost per message from workload runs.

## One generator

The comparison had its own clients and histogram, and the baselines had their own HAProxy launcher and
socket server. Running the comparison as a workload was rejected on paper: a capacity search changes the
rate a dozen times on the same connections, and two cases are closed loops, while a workload is one fixed
open-loop schedule. So both schedulers and message formats stay, on one set of transports, timers,
histograms, socket servers and launchers. That saved only about 140 lines, less than expected, since the
transports needed an interface between them and the session.

## Rooms that are spread over gateways

With 40 gateways, most posts to a room come from clients of other gateways.

| Option | Outcome |
|---|---|
| A local member requests each broadcast, as in the older cases | Rejected: with 1.1 local members, that is an echo. |
| Run 40 gateways | Rejected: it needs 40 times the load to fill one core. |
| Services send on timers, from a seeded schedule that a client sends them before the step | Built. The generator derives the same times, so it still knows exactly how many messages must arrive. |

The veth network is the study's. It sets the offloads by `ioctl`, so that a machine without `ethtool` does
not fall back to loopback.

One run at 20,000 messages a second, on a machine with a load average near 90. The latencies meant nothing
there, and late generators batch, so only chat is close to the study's packet counts (1.64 and 1.99).

| Case | Splice, µs and packets | HAProxy | nginx |
|---|---|---|---|
| `fleet_chat_spread` | 26.2, 1.68 | 31.5, 1.98 | 37.7, 1.97 |
| `fleet_chat_affinity` | 22.1, 0.62 | 31.7, 1.97 | 33.1, 1.97 |
| `fleet_game_spread` | 23.7, 1.00 | 45.8, 1.53 (overloaded) | 30.3, 1.13 |
| `fleet_game_affinity` | 12.6, 0.24 | 23.4, 1.12 | 29.7, 1.10 |
| `fleet_echo_spread` | 16.4, 1.31 | 29.8, 1.44 | 28.3, 1.34 |
| `fleet_echo_affinity` | 18.1, 0.70 | 28.0, 1.44 | 27.8, 1.45 |

## Counting link packets

| Option | Outcome |
|---|---|
| The gateway's metrics | Rejected: they see writes, not acknowledgements, and would not measure an older build. |
| Device counters | Rejected: on loopback, and on a machine with one NIC, they include the clients' packets. |
| nftables counters | Rejected: they need root, change the machine's rules and cost time on each packet. |
| Each link's `tcp_info`, through `sock_diag` | Built. The memory sampler already makes that dump. |

A move closes links between two samples, so the counter also subscribes to the kernel's notice of each
destroyed socket. **Wrong guess:** that the notice always has the final counts. A sparse echo run with one
move gave 0.75 packets a message, where at least 1 is certain. A socket that is reset by its owner is
disconnected first, and loses its counters. Such a link is now extrapolated from its last rate to the time
of the notice. A second mistake gave 0: with a relay for link faults, a gateway dials no instance address.

## Another binary

The first version only replaced the nodes' command. Release 0.1.0 then stopped at once, because this build
had written the control nodes' first log entries in a newer format. The node binary's own `init` now creates
that data.

The clients alone count the messages, and report them in a new kind of frame. A new counter in the existing
report would have been simpler, but would have changed the frames of 0.1.0's test service.
