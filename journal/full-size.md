# What broke at full size

The goal: 2,000,000 connections, 4,000 services, 600 agents, 40 gateways and 5 control nodes, on
virtual machines whose packets pass through a single-threaded user-space tunnel on each end.

## A tenth of the size, 19 machines

The first run passed every gate, with a stall p99 of 116, 205 and 76 ms in its three storms.

**Wrong guess.** The storm took 1.3 s of its 10 s, so I blamed unpaced state copies for filling the
network queues. A run without moves then showed a p99 of 128, 99 and 230 ms: the tail was the
network's own. Pacing the copies and the admissions (together, one run each) still helped the parts
that are ours:

| | unpaced | paced | no moves |
|---|---|---|---|
| Freeze, median ms | 27, 26, 17 | 11, 11, 12 | |
| Freeze, maximum ms | 109, 114, 45 | 20, 19, 27 | |
| Stall p50, ms | 50, 82, 45 | 35, 38, 41 | 33, 30, 40 |
| Stall p99, ms | 116, 205, 76 | 116, 242, 76 | 128, 99, 230 |

Lesson: run the control experiment before the diagnosis.

On the same machines, three control nodes lost power during writes, each alone and twice all together,
with and without their high-water marks. `scripts/check_durability.py` found all 17,513 acknowledged
writes, and no version used twice.

## Full size, 136 machines

| run | result | cause |
|---|---|---|
| 1. `fleet-busy.toml` rates | Failed: 457,401 resets, lateness of tens of seconds. No wrong byte in 17 GiB; all 1,500 moves completed. | The tunnel thread of almost every gateway machine was at 100%, near 108,000 packets a second. The gateway itself used 1.3 to 2.6 of its 3 workers' cores. |
| 2. A third of the traffic | Failed: 148,838 connections did not close within the 10 s drain. | See below. |
| 3. The same without moves | Failed in the same way: 141,278. | So the moves were not the cause. |
| 4. Drain of 45 s, idle timeout of 600 s | Every gate passed. Stall p99 192, 199, 208 ms. Invalid: clock error 18 ms. | |
| 5. Faults at the peak | Failed: 227 of 500 moves finished. No wrong byte. | The control plane collapsed. |

**Why the tenth did not predict run 1.** It had the same clients per gateway, but a room of 20 was
spread over 4 gateways, so one link frame served five members. Over 40 gateways each member needs
its own frame, and with 4,000 links each frame is its own packet and gets its own TCP
acknowledgement. Smaller gateway groups are the remedy.

From run 2 on, probes also echo every 50 ms instead of 20 ms, so they can miss up to 50 ms of a stall.

**Runs 2 and 3 were mistakes in the workload.** At the lower rate the default idle timeout of 90 s
closed 545,000 quiet clients, which all reconnected. The drain then closed 50,000 connections per
gateway in 4 s, again above the packet limit. Run 4 changed both values, and the checks stayed the
same: every connection must still end cleanly with equal totals. The generator also counted such a
connection as infinitely late in every earlier storm, which was a bug in it.

**The clock error** rose from 2 ms to 15 ms or more after telemetry was capped to protect the driver's
machine, which left each process few samples. The processes of one machine now share their best one.

**Run 5 found a real bug.** The leader lost power, and a new one was elected in 1.2 s. But the
followers' quorum probes timed out, so they ended all 4,600 watch streams. Each client retried on
every node, with a backoff of at most 500 ms per node and per call, and cancelled its attempts after
3 s. That made 2,700 TLS handshakes a second on each 2-core node. The probes then queued behind the
handshakes and timed out again. The overload sustained itself until the run ended, 150 s later.
Established traffic was not affected. No smaller test had enough clients to show it.

The client now has one retry gate across its calls and nodes (`splice-client/src/retry_gate.rs`): in
an outage an instance makes one attempt in 2 s, and an agent one in 0.5 s. Heartbeats keep the short
interval, because a missed heartbeat can start a takeover.

## Full size again, 104 machines

A request for 137 machines could not be met, so hosts and clients were packed more densely. The build
had the retry gate and the server's [handshake limits](control-failover.md) together, so these runs
do not show what each gains alone.

| run | result |
|---|---|
| 6. Faults, as in run 5 | Control recovered: 500 of 500 moves, takeovers 6 s after the host's loss, no unplanned reset. But the reshuffle of 4,000 services that followed failed P5, with a stall p99 of 3.6 s. |
| 7. Three storms | Valid, and every gate passed. Stall p99 412, 631, 381 ms. |
| 8. Faults, with slower pacing | Reshuffle p99 1.4 s. Failed the reset gate by one QUIC handshake in the ramp, on a machine that lost 10 to 30% of its CPU to the hypervisor. |
| 9. No moves | Bystander p99 67, 117, 62 ms. Failed the reset gate with 121 resets, 104 of them QUIC handshakes, from the end of the ramp on. |

**Run 6.** Pacing spread any operation over 3 s, so a large one ran at the limit of 512 concurrent moves:
205 moves a second for 20 s, with 282 retries after vetoes. Each move beyond 512 now adds 10 ms. With
the workload unchanged, the reshuffle took 39 s instead of 20 s, had 3 retries, and its p99 fell from
3,637 to 1,425 ms (one run each).

Two things were left untraced: a storm raised the p99 of all connections about sixfold, moving or not,
and runs 8 and 9 lost handshakes. Our guess was the gateways' standby handshakes. It was wrong.

## Tracing the tail

Every machine recorded its TCP counters, CPU steal and tunnel CPU five times a second, and pinged two
others at 50 Hz. A temporary build logged each probe that was over 40 ms late, with its gateway and
service. The run without moves now gets windows as long as a median move (`--move-duration-ms`).

### A fifth of the size, 24 machines

| | stall p99 of four storms, ms | most arrivals on a machine in 1 s |
|---|---|---|
| `arrival_penalty_percent = 0` | 73, 138, 85, 69 | 14, 14, 15, 12 |
| 20 | 92, 55, 52, 49 | 9, 8, 8, 8 |
| No moves | 50, 41, 40, 78 | |

Late probes always shared one machine. With 2.5 times the echoes and storms of half the length, we
then tried TCP settings, one run each:

| minimum retransmission timeout (RTO) | BBR | CUBIC |
|---|---|---|
| 10 ms | 387, 142, 92, 87 | 208, 184, 239, 107 |
| 200 ms, with 40 ms delayed ACKs | 2,458, 721, 987, 391 | 196, 113, 163, 324 |

**This misled us** into nearly clearing the RTO. In the worst run the hypervisor took 2.7 of one host's
7 cores, which hid everything else. A host also had a fifth of the links that it has at full size.

### Full size, 104 machines

One set of machines, one run of each, in this order. Retransmissions are the sum over all machines from
the start of the ramp to the drain. Runs 10 to 14 logged late probes.

| run | arrival penalty | minimum RTO, ms | stall p99, ms | retransmissions | resets |
|---|---|---|---|---|---|
| 10 | 20 | 10 | 909, 182, 253 | 592,000 | 0 |
| 11* | 0 | 10 | 549, 404, 885 | 1,036,000 | 4 |
| 12* | 20 | 200 | 111, 122, 225 | 25,000 | 0 |
| 13*. Paced over 6.5 s | 20 | 200 | 109, 171, 149 | 25,000 | 0 |
| 14 | 20 | 50 | 166, 136, 133 | 39,000 | 0 |
| 15*. Seed 2 | 20 | 50 | 169, 264, 354 | 47,000 | 0 |
| 16*. Seed 2, no moves | | 50 | 168, 77, 70 | 26,000 | 0 |
| 17*. Faults, then the reshuffle | 20 | 50 | 918, then 120 | 238,000 | 0 unplanned |

\* Invalid by clock error: 5.3 to 7.0 ms at p99, against a limit of 5.

**Cause 1: links retransmitted into a full queue.** We had lowered the RTO to 10 ms, to recover from
loss quickly. When state copies took a host above about 45 MB/s, its tunnel queued for longer than
that, and its 5,000 links retransmitted. In run 10 one host sent 8,000 retransmissions a second and
received up to four times its usual packets, for 2.4 s. No machine dropped a packet in that run, and
duplicate acknowledgements (DSACKs) matched the retransmissions almost one for one. A host carries 3% of
all connections, so one such host sets the p99 of movers and bystanders alike.

The price of a longer RTO is slower recovery from real loss. `storm-link-loss.toml` with 5,000 connections
and 50 ms probes, in the lab with 1% loss, on a shared machine, three alternating runs:

| minimum RTO, ms | stall p99 with loss, ms | median p99 of the full-size storms, ms |
|---|---|---|
| 10 | 52, 31, 46 | 253 |
| 50 (chosen) | 61, 64, 71 | 167 |
| 200, the kernel's default | 260, 225, 253 | 122 |

200 ms misses the 250 ms target under loss. 50 ms is a compromise, and not a cure: the weakest host still
reached 3,000 retransmissions a second in run 15, and 8,600 in run 17. A route's `rto_min` selects any
other value.

**Cause 2: moves converged on a few machines.** Agents report CPU use late, and the 20 agents of a machine
all report the same figure. So the machines that last looked idle took up to 29 arrivals in a second,
against a mean of 5.5. Arrivals in progress now count against their failure domain, and the peak is 9 or 10.
Alone, that took the median p99 from 549 to 253 ms, but not the worst storm.

**Cause 3: pacing caught up at once.** In run 17 the leader's loss stopped admissions for a second. The new
leader then started 222 overdue moves within a second, 199 of them in half a second, and one host fell into
cause 1. An operation now catches up at about 1.25 times its rate. This came after the last run: a test shows
the lower rate, and **its effect on the stall is not measured**.

**Tried without keeping:** pacing over 6.5 s (run 13). It lowered the worst stall from 395 to 219 ms, but
not the p99, because the window over which a stall is taken grows too. The storm took 7.9 s of its 10.

### The failed handshakes

Run 11 showed them again, and they were cause 1 on a gateway. Near the end of the ramp its links began
to send 12,000 retransmissions a second. Its round trip to a host rose to 2 s, and its tunnel dropped
packets for 7 s. The resets that the report names were on that gateway. None of the six runs with a longer RTO had one.

We also made a ramp lossy on purpose, at a fifth of the size: two gateways lost 10% and 25% of what they
sent, one had 700 ms of delay, and one client machine lost 10%. That gave the same errors as run 9,
including a stateless reset. Connect times clustered at 2, 5 and 21 s. quinn's server doubles one backoff
for both the Initial and the Handshake timeout, so it repeats a ServerHello after 1, 5 and 21 s: only
twice within our 10 s.

| one run each | QUIC handshake timeouts of 300,000 |
|---|---|
| As before | 51 |
| `timeouts.handshake_ms = 20000` | 38 |
| `timeouts.handshake_ms = 30000` | 5 |
| Initial round trip of 100 ms instead of 333 (chosen) | 15 |

The chosen value repeats it after 0.3, 1.5 and 6.3 s. On the 700 ms path alone it did worse, 9 against 3.
The longer timeout gains more, but lets an abandoned handshake hold its slot three times as long.
[quic-resets.md](quic-resets.md) has the client's side.

## Still open

- The p99 misses 50 ms, and on these machines it does so without moves. A gateway's worst ping to a host
  in 200 ms had a median of 11 ms and a p99 of 39 ms, on a network whose idle round trip is 2 ms.
- A storm still doubles the p99. Placement spreads arrivals, but nothing spreads one machine's departures,
  and state copies do not slow down when a queue builds.
