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
