# Figures of release 0.2.0

*Stall* is the worst lateness that a connection sees from a move's request until 2 s after its
completion, so it includes the network and the machine. The *pause* is the part in which no instance
runs. [Workloads](../docs/contributing/workloads.md) defines both. *Production traffic* is chat and games at 4 to 5 messages a
second per connection. With [*affinity*](../docs/affinity.md), a service's clients use its preferred gateways. With
*spread*, they use all gateways. Every byte is checked.

A figure is a median with its range in parentheses, or else a single run. Every process had a limit of 20,000
descriptors. Unless stated otherwise, the machine was an idle 32-vCPU AMD EPYC virtual machine with Linux 6.18.
*Busy* means that other work kept its load average above 30. The journal lists every run on
[one machine](one-machine-runs.md) and on [many](fleet-runs.md).

## Moves on one machine

`splice bench run workloads/production.toml --quick`, as root, moves half of 100,000 connections behind 16 gateways.
These runs passed every gate, but all miss their file's goal for bystanders.

| case | stall p99, ms | target | bystander p99, ms | link packets per message |
|---|---|---|---|---|
| Production traffic, affinity | 46 | **Missed**: 25 | 27 | 0.57, which **misses** 0.5 |
| Production traffic, spread | 67 | **Missed**: 50 | 40 | 0.94 |
| `storm.toml` | 22 | Met: 25 | 20 | 0.85 |

In [shortened runs](instance-cost.md) with affinity and io_uring, a killed gateway changed the stall by 0.9x
and a killed leader by 1.3x, within the target of 1.5x. Without `CAP_SYS_NICE`, the stall on a full machine is up to
twice as long.

## Moves on many machines

These runs had 40 gateway machines, 600 agents on 30 host machines, 5 control nodes and 40 client machines.
They used commit `6140698` with io_uring. The idle round trip was 4 ms, and each machine's user-space tunnel forwards
about 100,000 packets a second. That network sets the tail, so runs without moves are no faster.

`fleet.toml` has 2,000,000 connections and 4,000 services, at about 0.2 messages a second per connection. The
descriptor limit sets its mix of 25% `wss` and 75% QUIC. Each of its three storms moves 1,000,000 connections
in about 5 s. No run had a wrong byte.

| case, with affinity unless stated | stall p99, ms | verdict |
|---|---|---|
| Production traffic, 200,000 connections, two runs | 170 (166–175) | **Misses** 100 ms. Without moves, bystanders had 236. |
| That, spread | 1,556 | **Failed** the deadline for moves. |
| That, on release 0.1.0, which has only spread | 1,524 (819–2,228) | The paired ratios are 4.9 and 12.7, against a target of 5. |
| `fleet.toml` | 309 (168–428) | Within 1.25x of 379 (241–463) without moves. |
| That, at twice the rates | 311 (274–502) | Passed every gate. |
| `fleet-busy.toml`, at about three times the rates | Over 20,000 | **Failed**, with 24,065 resets, most of them in handshakes. |
| The leader, a gateway and a host machine lost in a storm* | 89 | Passed every gate. The moves took 10.3 s, which **misses** 10 s. |
| Then a reshuffle of all 4,000 services* | 146 | Done in 40 s. |

\* Invalid by the 5 ms limit on clock error, with 8.5 ms. A stand-in fence command replaced the operator, and the lost
host's services were fenced after about 9 s.

Two runs used an earlier commit, `0ae6c5d`, on other machines:

- An upgrade of all 40 gateways at once, with 2,000,000 connections, had no reset and a stall p99 of 130 ms.
- `overload.toml` had no reset, and a p99 lateness of 5.2 s. The bystanders' median was 31 ms before the overload
  and 33 ms 25 s after it, but their p99 was 259 ms against 136.

The gateways of `fleet.toml` peaked at 27.7 GiB in all.

## Cost beside other proxies

`splice bench peers --step-ms 300` ([method](../docs/contributing/peer-benchmark.md)) gives one proxy core the fleet's shape over veth,
with TLS 1.3 on both legs. Rates are thousands of messages a second, in three runs.

| case | Splice | HAProxy | nginx | ratio to the better peer |
|---|---|---|---|---|
| Chat, affinity | 87 (77–87) | 28 | 34 | 2.56 |
| Game, affinity | 123 (113–153) | 48 | 37 | 2.56 |
| Echo, affinity | 95 (84–108) | 35 | 38 | 2.50 |
| Chat, spread | 64 (50–67) | 31 | 35 | 1.83 |
| Game, spread | 77 (73–87) | 42 | 38 | 1.83 |
| Echo, spread | 59 (59–64) | 37 | 38 | 1.55 |
| Sparse echo, loopback, one run | 54 | 48 | 38 | 1.13 |
| Bulk, loopback, Gbit/s | 5.05 (4.83–6.04) | 4.67 | 5.03 | 1.00 |
| Bytes per idle connection | 5,261 (5,254–5,264) | 59,501 | 69,634 | 0.09 |

- The geometric means **miss** their targets: 2.54 against 3 with affinity, and 1.73 against 2 with spread.
- TLS bulk throughput was published as 0.81x that of release 0.1.0. That was noise: 28 later alternating pairs gave 1.01x to 1.15x.
- A core accepts 4,007 (3,830–4,197) new connections a second.
- io_uring adds 9 to 31% to the echo rate of a dedicated core. On shared cores it costs 7% more CPU and lengthens the
  stall, so epoll is the default.
- The cores needed for 50,000 connections at 250,000 messages a second are not measured.

[QUIC](quic-fleet-cost.md) **misses** all its targets. These are its rates over release 0.1.0's with spread.
Two of the three runs had a contended host.

| case | ratio | target |
|---|---|---|
| Spread | 0.99 (0.56–1.03) | 1.4 |
| Affinity | 1.21 (0.94–1.22) | 1.7 |
| Affinity and AF_XDP, without the work on the device's core | 1.76 (1.32–1.81) | 2.5 |

## Floods

The target is that other clients' p99 stays within 2x. `scripts/measure_isolation.py` floods a service, and meets it in
nine cases of ten. A flood of streams at a Python service gives 2.7x. `scripts/measure_gateway_floods.py` floods a
gateway whose p99 is 0.4 ms. Tiny messages give 1.8x. Three floods **miss** the target: partial handshakes (2.3x),
full hellos (3.8x) and connections (8.6x).

## Operations and libraries

All of these are from a busy machine.

| what | figure | target |
|---|---|---|
| Stall p99 of a [gateway upgrade](gateway-upgrade.md) with 15,000 busy TLS clients | 96 (80–107) ms | 100 |
| `splice bench matches`: time until ready, p99, at 200 a second | 99 (82–305) ms | 100 |
| [Adapters](adapters.md): pause at 2,000 clients, `ws` | 28 (23–61) ms | **Missed**: 25 |
| That, Socket.IO | 53 (38–66) ms | **Missed**: 25 |
| That, FastAPI | 406 (336–418) ms, or 34 (31–43) with `restarts_ahead` | **Missed**: 25 |
| Lowest message rate of an adapter, over the framework's own | 0.90x | 0.8 |

After a gateway pause of 12 s, busy QUIC clients need over 10 s to catch up.

## Soak

`splice bench run workloads/soak.toml --quick` ran commit `6140698` on 8 vCPUs for 30 minutes. It had 57,280 moves,
21,427,276 connection handovers, no unplanned reset, no wrong byte, and a stall p99 of 16 ms. Descriptors and the Raft
log were level. Between minutes 6 and 30 each gateway gained 2 MiB, in
[bounded structures](control-memory.md#gateways).

## Not measured again

The [figures of release 0.1.0](figures-0.1.0.md) are the latest for large state, control throughput, link
loss, the other workloads, and the extrapolation to 20,000,000 connections.
