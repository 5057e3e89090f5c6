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

**Still open.**

- On these machines a storm raises the p99 of all connections about sixfold, moving or not, while the
  pause is 10 ms. Part of that is the longer window over which a storm's maximum is taken. The rest may
  be the packets of the state copies and of 167 standby handshakes a second per gateway; it was not
  traced. A gateway's profile during a storm of run 4 was flat: 43% kernel, and no function of ours above
  2.2%. Admission that reacts to the gateways' link round trips is the next thing to try.
- The failed handshakes of runs 8 and 9 were not traced beyond that one machine's CPU. Twelve resets of
  run 9 were QUIC stateless resets, probably answers to clients whose handshake the gateway had dropped.
