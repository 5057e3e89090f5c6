# Control throughput and watch fan-out

## Problem

The control plane must complete 2,000 moves a second with 40,000 routes and 400 watching gateways.
A move is more than a Raft entry. It takes about six entries, a signed certificate, new TLS
connections from the new instance, and two route changes sent to every gateway of its group.

`cargo bench -p splice-control --bench throughput` does all of that against three control processes
with fsync on. The 400 gateways, 600 agents and the instances are simulated in one process. 2,000
services move in a closed loop for 10 s, and every move must complete. The other 38,000 instances
hold no connection. Pacing is off, and a group's move budget is raised to the fleet's.

## Design

**Watchers pull.** A stream holds one version, and reads the next event when its socket can take it.
A queue for each watcher, which was not built, needs a limit and a rule for overflow. With pulling,
a slow watcher gets a larger delta, or a snapshot.

**A group's delta is encoded once.** A cache keyed by the starting version is not enough: under
constant writes, watchers that start at different versions never meet. So an event for a watcher
outside the cached chain ends at the same version as the chain's head. Deltas are 0.5 ms apart for
each watcher on the node, and a change after a pause goes out at once.

**Callers share rounds.** All waiting reads share one ReadIndex round, waiting heartbeats share one
call to the leader, and waiting log entries share one fsync.

## What the measurements found

These are single runs on a 32-core machine that other work kept at a load average of 45 to 170.
They show how the code fails when it is short of CPU, and are too noisy to give ratios.

| version | routes | load | result |
|---|---|---|---|
| First | 4,000 | 130 | Failed: agents counted as silent, and the leader was replaced. P-384 arithmetic took about a quarter of the CPU. |
| P-256 keys, a runtime for Raft, batched heartbeats, no lock queue for watchers | 4,000 | 72 | 799 moves/s, no election |
| The same | 40,000 | 64 | 1,465 moves/s |
| The same, `--snapshot-interval-entries 100000` | 40,000 | 70 | 2,310 moves/s |
| The same, one group, with the default budget of 512 moves a group | 40,000 | 65 | 449 moves/s |
| Fixed snapshot interval again | 40,000 | 79 | Failed: one agent counted as silent. |
| Snapshot interval that grows with the map | 40,000 | 81 to 168 | Did not finish in 150 s. |

The P-384 keys were an accident: they are the default of rcgen 0.14, and every link used them too.

Then on an idle 32-core AMD EPYC machine, alternately. Both commits have P-256 keys.

| commit | groups | moves/s | control CPU per move, ms | write to last gateway, p50 ms | first write after the leader's SIGKILL, s |
|---|---|---|---|---|---|
| 0821c94de5ef: one runtime, no batched heartbeats, fixed snapshot interval | 10 | 2,512, 2,972, 3,104 | 5.07, 4.55, 4.29 | 90, 96, 90 | 1.09, 0.93, 1.02 |
| 676bab1e22fd: all changes | 10 | 3,139, 3,226, 3,422 | 4.46, 4.34, 4.09 | 91, 83, 78 | 1.10, 1.01, 1.00 |
| 676bab1e22fd | 1 | 2,693, 2,754, 2,978 | 4.80, 4.72, 4.38 | 152, 156, 164 | 0.91, 0.99, 1.02 |

## Conclusion

We expected lock queues and snapshots to limit throughput. They did not: the earlier commit meets
the target on an idle machine, and all changes together gain 1.09x, less than the spread of its runs.
Each change's own gain was not measured. The first failure came mostly from the shortage of CPU.

The changes stay because they cost nothing measurable and address overload: a backlog of API calls
no longer delays Raft's heartbeats, and a large map is no longer encoded every few seconds. The
evidence for that is only the single runs above.

The profile is now flat. The largest items are P-256 and X25519 arithmetic for new instances, the
allocator, and context switches. The fleet's steady rate is 6.7 moves a second, so we stopped here.
