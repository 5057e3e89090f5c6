# Finding intermittent test failures

## Problem

CI failed once on a connection reset, and its output did not say which node had reset it or why.

## Method

A failed end-to-end test now prints its cluster's logs, merged by time. We then ran the suites with
less CPU than CI has, on a 32-core machine with a load average of 20 to 60.

| suite | conditions | runs | failed |
|---|---|---|---|
| End-to-end, parallel | 6 workers on 4 or 32 CPUs | 5 | 1 |
| | 2 to 4 workers on 2 CPUs, or 1 on 1; some with 4 workers per gateway | 13 | 0 |
| End-to-end, exclusive | 2 CPUs | 5 | 0 |
| | 1 CPU | 4 | 4 |
| Rust | 32 threads on 2 CPUs | 4 | 3 |
| | The same after the fix | 10 | 0 |

## Causes

| test | cause | fix |
|---|---|---|
| `test_connection_survives_a_forced_new_cluster` | A product bug: [a client could miss the only live control node](control-overload.md#the-gate-hid-the-one-live-node). | The node order outlasts a call. |
| `full_disk_stops_the_node_without_a_false_acknowledgement` | The file size limit covers the log. A slow node logged over 4 KiB, so `eprintln!` panicked and the exit status was 101. The binary had the same fault. | Both ignore a failed write of the last message. |
| `test_demo_passes_with_1024_descriptors` | One CPU is saturated by the debug build, and gateways and clients at nice -15 starve the control nodes of their quorum. | None: the demo needs two cores. |

Giving the control nodes nice -15 too made the demo pass one of three runs on one CPU. On two CPUs its
slowest storm took 2.0 s instead of 3.9 s, in one run each, against a deadline of 8 s. The control
node's systemd unit has that priority for the same reason.

## Found by reading

- A check for a spinning accept loop used the gateway's busy time since its start, which includes
  time spent waiting for a CPU. It now uses the increase while the gateway should be idle.
- A follower can apply a write before its own disk has it. A test that recovers from one node's disk
  now makes that node part of the write's quorum.
- Three tests expected a heartbeat, a counter or a process exit within a fixed time, and now wait.
