# Faults at exact handover steps, on real processes

## Problem

The simulator runs the state machines, but not sockets, TLS, processes or the drivers. On real
processes the pause of a small service lasts about a millisecond, so a fault at a random time almost
never falls between freeze and release.

## Reaching a step

These were compared by their failure cases, not by measurement.

| option | drawback |
|---|---|
| Poll the move's phase in the API | It shows nothing between the grant and the commit. |
| Failpoints in the binary | The tested binary differs from the shipped one. |
| Breakpoints in a service's own handlers | No handler runs between `Staged` and activation. |

The tests use breakpoints, and close that gap with signals: stop the source, let the target restore,
and wait until `ss` shows `Staged` unread in the source's socket. Stopping the target and continuing
the source then gives a release that the target has not read. The cost is a freeze timeout of 3 s in
place of 1 s. The ledger example moves beside it on the defaults, and meets the fault at a random step.

## Results

There are 711 cells (369 short, 342 long), and 60 seeds of four rounds with three overlapping faults.
None showed a broken promise. They ran on 32 shared cores at a load average of 70 to 190, where the
Python clients were starved for seconds. So the runs say nothing about stall times.

Two findings came from single scenarios:

- An agent without its disk overlooked an instance that had redirected its input. See
  [agent-supervision.md](agent-supervision.md).
- A gateway with a 1 MiB budget refused a client after 6,879 stalled ones, while it reported 75% use.
  Its log and driver pools were nearly empty, so the 90% pressure threshold did not apply. The
  storm's 21 moves were exact anyway.

## Do the checks find bugs?

Three bugs of `scripts/check_seeded_bugs.py` were built into the real binary.

| bug | found by |
|---|---|
| Acknowledge while frozen | A reset without a cause, with the source paused while `Staged` was in flight. |
| Activate on a timeout | Two holders, in the same cell. |
| Resume one byte off | **At first, none of the three cells tried.** |

The third needs partly sent output in a checkpoint, and every client read promptly. A client that
leaves 2 MB unread did not help either: its autotuned receive buffer took 1.6 MB. With that buffer
fixed at 16 KiB, three of the four quick cells find the bug.

## Failures that were the tests' own

- At the release step, the source sometimes exited before the fault. It now waits at a breakpoint.
- A restarted node leads no process group, so pausing its group failed.
- A retiring gateway seemed not to exit. It had every close, but the clients had acknowledged packets
  seconds late, which stretched QUIC's draining period past 30 s.
- The same period in a starved client made a finished session look hung.

## Independent run at 3d455d0

`scripts/run-fault-matrix` with 24 labs and the dev profile, once, in 8 minutes at a load average near
85: **816 of 818 tests passed.** That is 709 of 711 cells, all 60 seeds and all 47 other tests.

`resume-source-pause-short` and `resume-leader-drop_inbound-long` failed before their fault was
injected, so this run did not test them. In both, the released source had
already exited with status 0, and `hold_handover` requires that it runs. The resume step did not hold
the source at its `stop` breakpoint, as the release step does. It now does, and all 158 release and
resume cells passed with that change. The source may have finished the protocol when its fault arrives.

No short pause or partition caused a takeover, although the checks permit one for the holder.

This run had three stricter checks: every read contains the last acknowledged label, a short-lived
client makes progress only on a new connection, and no daemon exits by itself. The review before it
found a loss of state that the matrix cannot see, because all its services have clients. See
[takeover.md](takeover.md).

## Second independent check

Each row is one run with the dev profile on 32 shared cores.

| commit | labs | minutes | passed |
|---|---|---|---|
| acd897b | 12 | 10 | 818 of 818 |
| c1cf11c, with the sidecar's backpressure forced | 14 | 12 | 818 of 818 |
| 5d16409 | 24 | 6.5 | 818 of 818 |
| 574de1d | 24 | 6.7 | **817 of 818** |

The failure was `test_isolated_gateway_learns_a_deletion_and_a_move_after_compaction`, which timed out
waiting for a compaction, before it healed the partition. The leader had compacted: its snapshot was
written 8 s into the wait, and its log on disk began at index 50. The test compared the log's length only
across each write, and the purge fell between two. The next was due after 200 entries, and the test
reached 189. It now compares every two consecutive samples, with the same timeout, and passed 16 of 16
concurrent runs with the same binary.

The matrix's clients send too little to use up the sidecar's quota or to pause datagrams. So the c1cf11c
run had `MAX_QUOTA_BYTES` at 1, and paused all input after every event. Each fault then met held streams.

`splice bench run workloads/handover-faults.toml`, with a release build, passed every gate on its three
seeds. Each has 20,000 connections, 100 moves and about 64,400 connection handovers.

| commit | stall p99, ms | wrong bytes | unexcused resets | excused resets |
|---|---|---|---|---|
| 8075c07 | 12.4, 9.0, 7.5 | 0 | 0 | 3,032, 3,030, 3,030 |
| 5d16409, at a load average of 25 to 39 | 33.5, 9.7, 14.3 | 0 | 0 | 3,032, 3,030, 3,030 |
| 574de1d, at about 20 | 22.5, 57.3, 28.5 | 0 | 0 | 3,032, 3,030, 3,030 |

The excused resets equal the clients of the two services whose source is killed. The simulator passed a
million seeds at 5d16409, which changed how a gateway redials a lost standby link.

The review before these runs found [two losses of a closed QUIC client's input](quic-shutdown.md).
Both were present at acd897b, and the matrix passed anyway: its clients wait for their last reply before
they close. Two cases remain, which the docs state:

- A complete stream that a service has paused is lost with its gateway's tunnel, even after an orderly
  shutdown. The service gets `gateway_lost`. Keeping it needs streams that outlive their tunnel.
- A sidecar can queue up to a whole log of datagrams from each tunnel before its pause arrives, and a
  move waits behind them. Both cases are from reading the code, and were not reproduced.

## Third independent check: P1 to P8

The matrix covered only moves, so it said nothing about what followed release 0.1.0.

| promise | check of the record | new cells |
|---|---|---|
| P1 | `check_single_owner`, beside the checks of holders and fences | URL swaps, shadowing, deletions and restores behind a stale gateway |
| P2 | `check_replies`, `check_delivery`, `check_state_lineage`, and now `check_counter_order` for the Rust service | Upgrades, rollouts and a rotation of the authority, on each I/O path |
| P3 | `check_route_order`, and the last label in each read | A restore after the loss of every control disk |
| P4 | `check_session_ends` | A killed successor or predecessor |
| P5, P8 | `check_stall` | Five kinds of flood, through moves and upgrades |
| P6 | Every client makes progress during the fault | An upgrade without a quorum at each handover step |
| P7 | `check_takeover_cause`, which now permits none after a short silence | Six partitions that must cost nothing |

### Do the new checks find bugs?

Eight bugs were built into the real binary: three in the route fence, three in the loss policy and two in the upgrade.
**The first attempt found only three.** After these changes, each of the eight fails a cell.

| missed bug | cause | change |
|---|---|---|
| Two of the route fence | A probe of an unreachable owner could block for the whole fault, and no owner had to be on the isolated host. | Probes run in an open loop, and the test places the owners. |
| A URL is activated before its fence | Gateways block a released URL anyway. Only a more specific URL depends on that wait. | A change that shadows the isolated service's URLs. |
| An outage counts as a crash | With every host cut off, no replacement can start. | A partition of two of the three hosts. |
| A holder that a gateway hears is fenced | The wrong cells were tried. | None. `admit-source_agent-partition-long` finds it. |

### Violations

- **P1, fixed.** The simulator misrouted a client after a deletion and a restore. See [route-fence.md](route-fence.md).
- **P7, open.** `restore-isolated_gateways` lost the ledger's state. The service kept moving while both gateways were cut off,
  and control lost its disks before they caught up. A restore takes routes only from gateways, so it found a holder that had
  exited, started the service empty, and the agent killed the live holder. A fix needs the placement in the agents'
  inventories, and a rule for which unlisted instance is safe to adopt. The cell is unchanged. The later fix is in
  [restore-adoption.md](restore-adoption.md).

### Runs

All used the dev profile on 32 shared cores.

| commit | tests | labs | load average | passed |
|---|---|---|---|---|
| About 63cd5f5 | The new cells | 12 | 70 to 120 | 148 of 153 |
| About b38cc28 | Upgrades and floods on io_uring | 6 | 70 to 150 | 81 of 81 |
| 34b4798 | All, spread over the three I/O paths | 23, pinned to 16 saturated cores | 150 to 340 | **956 of 982** |

The five failures of the first run exceeded the bound on the stall within the same minute, in separate labs. In the three
records that were read, both gateways stalled together, although only one was upgraded. P5 assumes spare CPU.
The 26 failures at 34b4798 were these:

| count | failure | trace |
|---|---|---|
| 1 | The open violation above | |
| 12 | A p99 latency of 2.7 to 19 s | The cores had no idle time. The histories were exact. |
| 11 | A QUIC stream had no reply to a new request for 30 s, in ten seeds of overlapping faults and one of route changes | It occurred on all I/O paths, and on the gateway without a fault. With the same binary on a quieter machine the ten seeds passed, with at most 9.2 s of latency for faults of up to 8 s. That suggests the starved Python client, but no packet capture confirms it. |
| 1 | `freeze-control-drop_outbound-long` | The handover, which the test holds while it injects the fault, passed the freeze timeout of 3 s and was aborted. |
| 1 | No retransmission of a dead link was captured | The test's setup took about as long as the link timeout. |

### After the fix of P1

At fbaa3c3, with 25 unpinned labs at a load average of 60 to 160, **981 of 982 tests passed.** Each cell ran once, on
another of the three I/O paths than at 34b4798. `restore-isolated_gateways` failed again, with the same cause.

The simulator of the fix passed 30,000 seeds of its default scenario, and 70,000 with `--change-routes`. Those include all ten
ranges of 5,000 seeds that had failed. It caught all 13 seeded bugs. Before the fix, 125,000 default seeds had passed.

## Fourth independent check: P1 to P9

Each row is one run with the dev profile on 32 shared cores, spread over the four I/O settings. The cells with
replicas and overlapping faults ran first.

| commit | labs | minutes | passed |
|---|---|---|---|
| 05b7560 | 10 | 19.5 | 1,047 of 1,047. The other 79 were not started in the time available. |
| c4a647b | 24 | 12 | 1,126 of 1,126 |

**The matrix missed a violation of P7, which the simulator found.** A holder that waits for control to drop its replica
reads no link, and sent keepalives only on attached ones. A gateway with a new link reported it as silent, and control
replaced it and lost the state. One fault sufficed: a cut from control while the replica was syncing, followed by the
admission of a move. The matrix's clients always have links before a fault. Keepalives now use every unfinished link.
`test_blocked_holder_is_heard_on_new_links` fails at c4a647b and passes with the fix. The matrix was not repeated after it.
Such a holder still stalls until control hears it.

The simulator ran fresh seeds at both commits, and `--replicas` also with the fix. The default mode had no failure.

| mode | seeds | failure | cause |
|---|---|---|---|
| `--replicas` | 83005942, 84000732 | The holder was heard within its timeout | The violation above. Fixed. |
| `--replicas` | 83001132, 84005538 (both only at 05b7560), 84006873, 96001052, 97001194 | No holder outside the failed host | Open. The host can only send. The timeout has grown to 3 s and starts late, and control then waits 1 s, which passes the bound of 4.3 s. |
| `--replicas` | 83001379 | Replicas flap under delays | Open, and not traced. |
| `--operations` | 85001261, 85016618, 85031525, 95015120 | No recovery | Open. Every client is served, but an instance keeps 256 to 560 bytes of its budget for about 60 s, the tunnel timeout. The check waits 25 s. |

The matrix has no check of these: the memory bound under faults, a handler's panic, a clock step, a duplicate identity,
a power loss, the failover's stall, replicas of sidecar services, adapters, WebTransport, HTTP responses, overload and
the paced drain. It checks P9 from the clients' record alone.

## Fifth independent check, at 9057726

**The matrix passed 1,141 of 1,141 tests.** It ran once in 14 minutes, with 24 labs and the dev profile on 32 cores, at a load
average of about 150. Each cell used one of the four I/O settings. It now covers the paced drain. The other gaps in the list
above remain.

**The simulator passed 194,998 of 195,000 fresh seeds,** in all 16 combinations of its options: 10,000 in each without
`--replicas`, and 5,000 in each with it. The ranges start at 5170000000, a million apart. Another 25,000 ran with
`--replicas` from 5190000000, and 50,000 with `--operations` from 5191000000.

`--replicas` 5178003483 and 5190020710 fail with "a hung replica is not dropped". **The check was wrong.** Control dropped
the replica 392 and 352 ms after it hung, within the bound of 1.5 s. But `stall_checkpoints` counted the holder's waits until the hung
process was gone, and its agent had not yet stopped it. So the first checkpoint for the next replica counted as a third wait. That loop
now also ends when the holder's gate opens, with the same deadlines. Both seeds pass, and so do the 5,000 around the first, with 1,064 hung replicas.

The ten open seeds of the fourth check pass, and so do its two fixed ones. That alone proves little, because a seed's run changes with
the code. None of their failures recurred in the fresh seeds, and a host that can only send no longer has a longer bound.

**All 52 runnable scripts that reproduce faults of release 0.2.0 passed,** once each, with the release build: 15 of adapters, 10 of
needless loss, 7 of wrong results, 5 of isolation, 5 of affinity, 4 of protocols, 3 of operations and 3 of overload. They are not in
this repository. Two more could not run: a predecessor's OOM kill needs a booted systemd, and AF_XDP on a bond needs the bonding driver.
Faults without a script were not checked.

After the last product fix, at b82a539, the matrix again passed 1,141 of 1,141 tests in one run with 24 labs, and the simulator 3,000 fresh seeds in each of six modes.
