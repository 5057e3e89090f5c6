# A slow network replaced live holders and replicas

## Problem

In [the run with 2,000,000 connections](../zone-loss-fleet.md), holders asked to drop over 1,000 live replicas, and 126 failovers were needless. Each
replacement leaves a service unprotected and starts a copy. One service lost its state that way.

## Causes

1. **A replica's control thread was mistaken for its event loop.** That thread defers any query that stays open for 25 ms. Since
   [gateways dial the replica](../replica-probes.md), control took that for a replica that has restored. Two acknowledgements then no longer closed the query, so
   every query that control needed over 25 ms for cost an instance. The simulator has no control thread, and missed it.
2. **An answer needed no silence.** A holder dropped its replica 75 ms after a query, even if it heard that replica. A replica ended its replication after 75 or 575 ms.
3. **One observer decided.** A starved process on a live host was replaced as fast as a dead host.
4. **Each pair learned the network's delays alone,** by losing an instance twice, and forgot them in a minute.

## Options

| option | result |
|---|---|
| One long timeout | Not built. Every failover would take 1.3 s, also on a quiet network. |
| An instance answers only after uninterrupted silence, whose length control sets | Chosen. Control's latency no longer matters, and a peer that is heard again stays. The default of 1.2 s is the most that the simulator's bound of 1.5 s allows. |
| Missed periodic heartbeats as the second observer | Not built. They are 500 ms apart, so the evidence would double the failover. |
| The query asks the suspect's agent for a heartbeat | Chosen. It costs a dead host nothing, and its failover one more commit, within the 75 ms that the peer waits anyway. |
| Silence of the host's kernel to several observers | Not built. A stalled machine or tunnel is silent to all of them. |
| The leader scales the timeout by the worst delay of any agent's heartbeat | Chosen. 600 agents give 1,200 samples a second at no cost. A silent host that returns within 3 s sets the maximum at once. |
| Store that delay in the map | Not built. A new leader uses the maximum for 5 s, and its election has used up most of that silence. |

## Results

This kernel has no netem, so `experiments/slow_hosts.py` stops a process or a whole host 40 times, for 50 to 900 ms. One run each with seed 1, of debug builds on a loaded machine.
Each cell is dropped replicas and failovers.

| build | process | host |
|---|---|---|
| 0.4.0 | 8, 4 | 4, 2 |
| With the new timeouts, but still with cause 1 | 2, 4 | 7, 0 |
| With both | **0, 0** | 4, 1 |

With seeds 2 and 3, stalls of hosts replaced 13 and 6 instances in 0.4.0, and 5 and 0 now.

**The first long stall of a whole host in a quiet cluster still looks like its death,** and costs the instances on that host. The three hosts have five or six each.

The costs: a paused process on a live host stalls its clients for 1.3 s instead of 0.35, and two hosts that lose only each other for 1.9 s instead of 1.4. One host with late
heartbeats lengthens every failover in the cluster.

## Mistakes

- We blamed the remaining replacements of the second row on the agent's deadline. A trace showed that the leader had confirmed none of them, which led to cause 1. The
  deadline still counts the peer's round trip through control now, because a slow commit would use it up.
- A holder that can only send restarts its replica's timeout with each checkpoint, and 6 of 100 seeds missed their bound. A query now makes the replica probe.
- Two seeded bugs in the detectors now caused only queries, which no check counted. The simulator counts them now.
- An evacuation that joined an open query waited for a silence that never came.

## Tests

`slow_network.rs` in the simulator, and `deferral_by_the_control_thread_of_a_replica_keeps_both_instances`.
