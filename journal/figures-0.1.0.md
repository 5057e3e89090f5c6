# The figures of release 0.1.0

Every run that was published with that release. [Performance](../docs/performance.md) has the current figures.

*Stall* is the worst lateness that a connection sees from a move's request until 2 s after its
completion, so it includes the network and the machine. The *pause* is the part in which no instance
runs, from export to import. [Workloads](../docs/contributing/workloads.md) defines both. Every byte is checked.

Unless stated otherwise, figures are from one 32-vCPU AMD EPYC virtual machine with Linux 6.18, over
loopback, with a limit of 20,000 descriptors per process. Nothing else ran in it, but its speed varies by
about 1.5 times with the host's other tenants. *Busy* means that other work kept its load average at 30 or
more. A list of values gives each run.

## Storm on one machine

`splice bench run workloads/storm.toml`, as root, which gives gateways, control nodes and clients
nice -15. Half of 100,000 connections move in 3.4 s: 25 services with 2,000 connections and 6 MiB of state
each. The 380,000 messages a second take about 23 of the AMD machine's cores, clients and services included.

| | stall p99, ms | p99.9 | bystander p99 | median pause |
|---|---|---|---|---|
| Three seeds | 40, 40, 30 | 43, 51, 34 | 40, 42, 30 | 2.6, 2.8, 2.1 |
| The same run, without moves | 17 | 18 | 17 | |
| `--quick`, three times | 23, 16, 16 | 25, 18, 16 | 23, 16, 16 | 2.3, 1.8, 1.5 |
| [Baseline commit](baseline.md), alternating with those, invalid by generator lag | 606, 606, 594 | 721, 803, 668 | 594, 606, 578 | 6.5, 5.7, 5.5 |
| Three seeds on an idle 32-vCPU Intel Xeon with Linux 7.3 | 12, 6.4, 7.4 | 13, 7.9, 8.5 | 12, 5.3, 6.7 | 1.0, 0.6, 0.7 |
| The same run, without moves | 4.4 | 5.1 | 4.1 | |

The Intel machine meets every goal of the file, with bystanders at 1.6x the run without moves. The AMD
machine meets the p99 target of 25 ms in three runs of six, and the p99.9 target of 100 ms in all.
The gain over the baseline is 37x in the alternating runs, and part of it is in the load generator.

`experiments/stall_table.py` runs the variants, with the same traffic. On the AMD machine:

| case | stall p99, ms | compared with | target | by the median |
|---|---|---|---|---|
| Bystanders of the storm | 40, 42, 30 | 17 without moves | 2x | **missed**: 2.4x |
| `storm-control-crash` | 42, 23, 27 | 23, 16, 16 | 1.5x | **missed**: 1.7x |
| `storm-gateway-pause` | 50, 21, 20 | 23, 16, 16 | 1.5x | met: 1.3x |
| `storm-gateway-crash` | 66, 36, 28 | 23, 16, 16 | 1.5x | **missed**: 2.2x |
| `storm-link-loss`: 1%, modelled by a relay | 254, 159, 2,392* | | 250 | **missed** |
| `single-move` | 22, 14, 35 | 17 without moves | 5 ms more | **missed**: 5.4 more |
| `readdress` | 19, 15, 17 | 14 without moves | 1 ms more | **missed**: 2.7 more |

\* This run **failed** the 2 s gate, and was invalid by generator lag. The host withheld CPU time, and the
relay needs the cores that the storm leaves. The other runs were valid and passed every gate.

On the Intel machine:

| case | stall p99, ms | compared with | target | by the median |
|---|---|---|---|---|
| `storm-control-crash`, one run | 10.1 | 7.4 | 1.5x | met: 1.4x |
| `storm-gateway-crash`, one run | 18.0 | 7.4 | 1.5x | **missed**: 2.4x |
| `storm-link-loss --lab`: 1% of real packets, one run | 73 | | 250 | met |
| `single-move` | 5.1, 5.5, 6.4 | 6.7 without moves | 5 ms more | met |
| `readdress` | 7.3, 8.3, 9.8 | 6.0 without moves | 1 ms more | **missed**: 2.3 more |

![Latency through two storms](../docs/images/storm.svg)

The plot is the worst of the three Intel runs. `--output DIR` writes one for any run.

`splice bench baselines`, with half of [32,000 TLS connections](stall-baselines.md) moving:

| | stall p99, ms | ratio to Splice |
|---|---|---|
| Splice | 27.4, 8.2, 6.8 | |
| One backend connection per client, dialled at the cutover | 987, 770, 696 | 36x to 103x |
| Clients reconnect through HAProxy | 4,817, 4,358, 4,030 | 176x to 594x |

Other files in `workloads/`, with about 100,000 connections and three seeds. Every run passed every gate.
Only `address-reuse` and `slow-readers` meet their whole goal, which includes 10 ms for bystanders.

| workload | stall p99, ms | without moves | bystander p99, ms | longest round, s |
|---|---|---|---|---|
| `address-reuse` | 9, 12, 9 | 6 | 9, 13, 8 | 5.7 |
| `slow-readers`, one seed | 10, 9, 20 | | | 3.1 |
| `storm-500`: 500 services at once | 26, 13, 14 | 7 | 23, 14, 14 | 3.3 |
| `matches` | 25, 76, 24 | 17 | 18, 38, 22 | 3.2 |
| `giant-service`: 60,000 connections in one | 40, 32, 21 | 5 | 15, 18, 9 | 7.4 |
| `idle-mobile`, in which 12,000 QUIC clients rebind at once | 48, 49, 45 | 18 | 47, 49, 46 | 10.3 |
| `chat`, with 10% of the CPU time withheld by the host | 15, 30, 59 | 92 | 13, 31, 58 | 3.9 |
| `chat`, with 27% withheld, invalid by generator lag | 395, 619, 668 | 30 | 375, 680, 733 | 4.2 |

## Full size

`workloads/fleet.toml`, run on [several machines](../docs/contributing/benchmarks.md#several-machines) with
`--set gateway.worker_count=3`: 2,000,000 connections, 4,000 services, 600 agents, 40 gateways and 5
control nodes. The descriptor limit sets the mix of 25% `wss` and 75% QUIC. Each connection gets a
broadcast every 20 s and sends an echo every 33 s on average, skewed; about 5,000 probes echo at 20 Hz.
A storm moves 500 services of 2,000 connections and 5.4 MiB to other agents, with address reuse. The
scheduler prefers another machine. The build was `da433e5` with the retransmission timeout of `2ca2e70`.

The 104 AMD EPYC virtual machines were 40 gateways of 5 cores, 30 hosts of 7, 28 client machines of 5,
5 control nodes of 2 and a driver. The idle round trip was 2 ms, but packets passed through a
single-threaded user-space tunnel, and the hypervisor took a quarter of some machines' CPU. Without
moves, the worst ping from a gateway to a host in each 200 ms had a median of 11 ms and a p99 of 39 ms.
Three times the traffic (`fleet-busy.toml`) overloads such a network and fails.

| run | stall p50, ms | p99 | bystander p99 | pause p50 | done in, s | unplanned resets |
|---|---|---|---|---|---|---|
| Three storms, seed 1, with late probes logged | 46, 48, 48 | 166, 136, 133 | 145, 133, 134 | 8, 9, 8 | 4.7, 4.8, 4.5 | 0 |
| Three storms, seed 2* | 49, 49, 50 | 169, 264, 354 | 166, 266, 406 | 9, 7, 9 | 4.5, 4.5, 4.4 | 0 |
| No moves, seed 2, `--move-duration-ms 3050`* | 37, 35, 33 | 168, 77, 70 | 154, 81, 67 | | | 0 |
| `fleet-faults.toml`: the storm* | 49 | 918 | 938 | 8 | 20.8 | 0 |
| Then all 4,000 services* | 54 | 120 | | 4 | 39.2 | 0 |

\* Invalid by the 5 ms limit on clock error, with 5.6, 7.0 and 5.3 ms at p99.

- These runs passed every gate, with no wrong or misdelivered byte. Every run **misses** the target of
  50 ms, also the one without moves. The median storm's p99 is 2.2 times the median without moves.
- In the fault run the control leader lost power, a gateway machine and a host machine were destroyed,
  and another gateway was cut off from control. `splice gateway remove` followed after 5 s. The 128,160
  connections of the destroyed machines were reset. The new leader started all overdue moves at once,
  which overloaded one host. The scheduler now limits that rate, and the effect is not measured.
- The gateways peaked at 32.8 GiB in all, kernel sockets included, with and without moves. A 64 KB
  buffer per moved connection would add 64 GB. At most 101 MiB of a 256 MiB budget was reserved.
- [The journal](full-size.md) has four more runs on these machines, with other settings.
  One of them failed the reset gate.

### Ten times the size (an extrapolation)

| | measured | 20,000,000 connections in 10 gateway groups |
|---|---|---|
| Gateways | 40, each with 4,000 links, 0.8 GiB and about one core | 400, each the same |
| Links | 160,000 | 1,600,000 |
| Instance memory, state included | 87 GiB | 870 GiB |
| Moves a second for a 10-minute reshuffle | 6.7 | 67, of about 3,000 that control completes |
| Connections per control node | 1,100 | 11,000, or 18,000 with two nodes down |
| CPU per control node at rest | 0.1 to 0.3 cores | 1 to 3 cores |

Control connections are the first limit, above all their reconnects after a leader failure.

## Cost beside other proxies

`splice bench peers --rounds 3 --step-ms 400` ([method](../docs/contributing/peer-benchmark.md)): one proxy core, TLS 1.3 on
both legs, HAProxy 2.6.12 and nginx 1.22.1. Medians of three; plaintext is one run. Message
rates are within a p99 of 10 ms.

| case | Splice (range) | HAProxy | nginx | ratio | peers with a plaintext backend |
|---|---|---|---|---|---|
| Room broadcast, k/s | 113 (95-123) | 40 | 38 | 2.83 | 38, 38 |
| Game ticks, k/s | 135 (135-141) | 40 | 46 | 2.95 | 37, 38 |
| Echo on hot services, k/s | 153 (147-153) | 52 | 52 | 2.95 | 67, 67 |
| Echo over 1,000 services, k/s | 48 (46-57) | 40 | 35 | 1.19 | 48, 44 |
| New connections a second | 3,761 (3,661-4,299) | 400 | 473 | 7.96 | 1,440, 1,983 |
| Bulk, Gbit/s | 5.90 (5.68-6.05) | 4.88 | 4.55 | 1.21 | 6.71, 6.04 |
| Bytes per idle connection | 8,258 | 62,279 | 70,955 | 7.54 | 26,199, 31,990 |

The geometric mean is 3.0, against a target of 2. It is 2.0 without connections and memory, where part
of the gain is rustls against OpenSSL 3.0. The worst round gave 1.14 for sparse echo and 1.19 for bulk.
In the round with plaintext backends, Splice's first three rates were only 77, 108 and 118. Kernel
memory counts as 4 KiB a socket. Eight workers give 6.4x one. An idle connection's heap is 0.4 kB for
TCP, 4.2 kB for TLS and 19.0 kB for QUIC.

With `--quic`, beside a quinn relay, the geometric mean is 2.01, or 1.85 without memory. That meets the
target with no margin: one round had a mean of 1.98, and 0.96 for bulk.

| case | Splice (range) | relay | ratio |
|---|---|---|---|
| Room broadcast, k/s | 50 (46-59) | 24 | 2.09 |
| Game ticks, k/s | 73 (67-73) | 32 | 2.28 |
| Echo on hot services, k/s | 84 (70-95) | 37 | 2.28 |
| Sparse echo, k/s | 40 (31-42) | 26 | 1.54 |
| New connections a second | 2,522 (2,239-2,751) | 1,074 | 2.35 |
| Bulk, Gbit/s | 2.84 (2.66-3.58) | 2.76 | 1.03 |
| Bytes per idle connection | 18,957 | 62,384 | 3.29 |

## Services

| what | command | figure |
|---|---|---|
| Worst round trip in a move of 1 GiB, 1% dirtied a second, busy | `experiments/large_state.py` | Keyed parts 18, 17, 6 ms; one snapshot 3.1 to 5.2 s |
| SDK cost of a WebSocket echo without I/O, busy | `cargo test --release -p splice-sdk benchmarks -- --ignored --nocapture` | 0.35 µs at 2,000 connections, 1.3 µs at 100,000 |
| Checkpoint encoding and restore, busy | The same | 0.5 ms at 2,000 connections, 28 ms at 100,000 |
| Redis through `--forward`, over a direct connection | `experiments/forward_cost.py` | 0.85x to 1.00x; 0.62x to 0.70x for new connections |

`experiments/sidecar_comparison.py` moves a ledger with 2,000 connections. TypeScript **misses** the
target of 5 ms above Rust at p99 in two of three runs. The generator probably limits the first two rates.

| service | stall p50, ms | stall p99, ms | requests a second, thousands |
|---|---|---|---|
| Rust | 1.7, 1.6, 1.5 | 3.6, 3.8, 2.7 | 851, 861, 799 |
| Python | 3.0, 3.1, 3.1 | 6.2, 5.6, 7.0 | 841, 814, 866 |
| TypeScript | 5.3, 5.1, 5.7 | 8.5, 9.0, 9.3 | 738, 689, 709 |

## Control plane

`cargo bench -p splice-control --bench throughput`: three nodes, 40,000 routes, and 400 simulated
gateways, with pacing off and the group budget raised. It completes 2,687, 3,099 and 3,216 moves a
second, and about an eighth fewer if every gateway watches every route. A new leader serves 0.9 to 1.1 s after
a SIGKILL.

`scripts/time_commands.py` at 40,000 services, busy: most commands take 60 to 150 ms, `backup` 0.3 s,
`service list` 0.7 s and `restore` 1.4 s.

## Soak

`splice bench run workloads/soak.toml --quick`, on 16 vCPUs of a busy Intel Xeon: 30 minutes, 57,280
moves, 21,427,431 connection handovers, no reset, no wrong byte, and a stall p99 of 11 ms.

| sum over the nodes | 6 min | 12 min | 18 min | 24 min | 30 min |
|---|---|---|---|---|---|
| Gateways, MiB | 313 | 315 | 314 | 316 | 317 |
| Control nodes, MiB | 210 | 212 | 202 | 217 | 207 |
| Agents, MiB | 85 | 86 | 84 | 85 | 85 |
| Instances, MiB | 1,752 | 1,745 | 1,735 | 1,733 | 1,756 |
| Gateways' descriptors | 24,856 | 24,874 | 24,870 | 24,860 | 24,860 |

The Raft log is compacted at about 50,000 entries, and stays at 13 MiB. Each gateway
[gains about 1.3 MiB](control-memory.md#gateways).
