# Control in the loss of a zone

## Problem

With 20,000 services, [the loss of the leader's zone](control-scale.md#the-zones-loss-at-five-fleets) had a failover p99 of 23 to 36 s against a target of 2 s,
and in two of six runs control answered no call for 45 s. On 12 loaded cores, 8,000 services showed the same: 1,400 of 2,700 failovers were committed, and the leader's own read barriers timed out until the run ended.

## The floor

A zone takes 6,700 holders and 6,700 replicas. Each surviving peer reports the loss, reads control's query, acknowledges it, answers it, and reads the result.

| step | count | cost |
|---|---|---|
| The election | 1 | 1.1 to 1.3 s |
| Reports until the last decision, applied on one thread | 40,000 | About 14 µs each, or 0.55 s |
| Calls, views and reopened watches in control | 40,000, 27,000 and 13,000 | About 10 core-seconds |
| The same in the simulated instances and relays | | About 23 core-seconds |

The costs are scaled from profiles of 2,000 and 3,000 services on a loaded machine. So control's floor with this protocol is about 1.8 s.
I had expected a few batched entries to suffice. But an entry's cost is the update of its service's record, which one large entry would not save.

**The benchmark's floor is higher, about 3 s.** Before the loss, the simulated fleet uses 9 of the 32 cores and control 11, mostly for 40,000 keepalives and up to 14,000 heartbeats a second.
The 33 core-seconds must fit beside two thirds of that. A real fleet has 2,000 machines for its 23.

## Causes

These come from reading the code and the profiles.

1. **The log had no admission control.** Each report was a call to the leader, and its entry stayed after its caller had timed out. Read barriers waited behind that backlog, and for a stream on the same
   connection. A failed barrier ends the node's watches, and their clients open them again.
2. **Clients multiplied their calls.** A report went to a second node after 400 ms, and opened a second watch after 300 ms. Two reports that one view answered opened another watch 300 ms after that view.
   The loss report was queued again each second, ahead of the answer.
3. **A batch of heartbeats took the map's lock once for each load report,** and each time waited for a batch of entries.
4. **Readers queued for a fair lock** on a runtime with a backlog, so each batch of entries waited for that backlog.

## Changes

`splice bench control --duration 4`, one run for each row unless it has a range, on an idle machine with 32 cores. These builds had frame pointers and no LTO.

| build | failover p99, s | protected, s |
|---|---|---|
| Before, in the earlier runs | 23 to 36, or no answer | 40 and more |
| [Readers that retry, and 512 reports in flight](../experiments/control-retrying-readers.patch), three earlier runs | 19 to 20 | 26 |
| **Batches:** a node has three in flight for failovers and three for other reports, on a connection that only batches use. With the next three rows' changes to control, and the old client | 8.1 | 18.7 |
| **The client** gives a node as much extra time as its last report took, and sends neither needless call. Four runs | 4.7 to 6.1 | 13.6 to 17.7 |
| The same without the leader's **removal of copies,** by their idempotency key | 4.7 | 13.4 |
| The same without **deferred reads,** which one task runs for all readers that found the map locked | 4.7 | 15.0 |
| The same without [keepalives that share a packet](../experiments/control-coalesced-keepalives.patch) | 5.0 | 14.3 |
| The fourth row with 10 cores reserved for control, two runs | 4.3 and 5.0 | 14.7 and 14.6 |

So the batches and the client account for the gain. The removal of copies and the deferred reads show none here, where the whole machine is short of CPU. They stay because they
shorten the serial part: without the first, an election doubles the loss reports in the log, and without the second, a reader that is not scheduled stops the map.
The shared keepalives saved no CPU either (1.1 to 1.2 cores a node with and without the shared task), and were removed.

On 12 cores of a machine with a load average of 100, one pair of runs with 8,000 services had a p99 of 22.2 s before and 8.4 s after, and a slowest `status` of 20.4 and 2.0 s. In the first five seconds control served
3,829 calls with reports and 9,927 new watches before, and 11,543 and 5,059 after. The simulated fleet took over two thirds of the CPU time. At a load average of 150, the changed build did not protect those services within 45 s of their creation.

A second step was measured only as a whole: the lock is taken once for a batch of heartbeats, gateways' watches use deferred reads, plans pause twice as long in a burst,
the repair waits for up to 5 s instead of 2 at this size, and an instance does not probe its agent while control is known to be busy.

## An operator's commands

`experiments/control_profile.py --commands` times them during the moves. With 4,000 services on a machine with a load average of 80, the medians of three were 25 ms for `service get`, 91 for `host list`,
120 for `status`, 146 for `top`, 267 for `service list`, 201 for the dashboard's data, 255 with a search, and 5 for the metrics. `move` took 732 ms, of which 500 are the simulation's delays.
None needed a fix at that size. The dashboard computed the load of every service under the scheduler's lock to show 100, and now computes only those.

## On another machine

Two runs of an ordinary release build with both steps, with `--timeout 45`, on a virtual machine with 32 cores. Its CPUs waited 607 and 446 s for their host, against 3,033 and 2,585 s of CPU time.
The simulated fleet took about 20 cores. The runs do not tell whether the machine or the second step caused the difference from 5 s.

| options | failover p50, p99 | protected | live hosts marked silent |
|---|---|---|---|
| `--duration 6` | 10.9, 14.1 s | 38.6 s | 0 |
| `--commands --duration 18` | 14.2, 21.4 s | 38.9 s | **3** |

Neither had a needless failover or a takeover. With 20,000 services, the commands' medians were 914 ms for `status`, 635 for `service list`, 630 for `service get`, 303 for `host list`, 665 for `top`,
1,011 for `move`, 545 for the dashboard, 526 with a search, and 7 for the metrics.

## What remains

- The target of 2 s is missed. To reach it, a host's instances would have to share one watch and one call for their reports. That divides the calls by seven, but moves the choice of node into the agent.
- The simulated instances send no `ReplicaQueryDeferred`, and do not wait for `peer_silence_timeout_ms`. Real ones may send one more report each.
- The run on many machines, where 1,320 failovers took 2.4 to 4.1 s, was not repeated.
