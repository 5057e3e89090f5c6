# Scheduler: a planner on the leader, with budgets and pacing

## Problem

A new leader must continue moves, so they are replicated state. Admission depends on heartbeats,
which must stay out of the log. Both must work at 40,000 services and 6,000 hosts.

Unless stated otherwise, the times here come from a shared 32-core machine with a load average of
30 to 90. Only large ratios mean anything.

## Where decisions are made

| option | result |
|---|---|
| Schedule inside `apply` | Not built. It saves one commit per move, but load must enter the log, and any change to placement would make replicas of two software versions diverge. |
| A planner on the leader proposes; `apply` checks each decision again | Chosen. A stale or repeated decision is ignored, so leaders need no coordination. |

A reshuffle of 40,000 services takes 1.5 to 1.8 s of `apply` and 1.1 to 1.3 s of planning on one core
(`cargo run --release --example map_benchmark`): about 14,000 moves a second, without Raft or the
commit that confirms propagation.

Watchers pull from a bounded log of changed keys. A slow watcher gets one coalesced delta or a
snapshot, so there is no queue per watcher to bound.

## Wrong guess: a pass over the hosts is cheap

Each admission pass rebuilds the budgets from the map, so no counter can drift. The estimate was 2 ms
at 6,000 hosts. It took 10 to 11 ms, mostly in string comparisons, and ran after every commit: a
reshuffle limited to one move at a time occupied the leader fully.

| planning time in 5 s of that reshuffle, alternating | run 1 | run 2 | run 3 |
|---|---|---|---|
| A pass in every plan | 5.1 s | 5.2 s | 5.7 s |
| Passes 1 ms apart for each 100 hosts | 0.98 s | 0.73 s | 0.90 s |

The price is up to 60 ms of admission delay at 6,000 hosts, plus the planner's 50 ms tick. The pass
is still linear in hosts. Incremental budgets would remove that, and were not built.

## Moves per host

`scripts/compare_host_budgets.py` reshuffles 500 idle ledger processes on three hosts, without
pacing. Three rounds, alternating:

| `max_moves_per_host` | reshuffle, s | freeze p99, ms |
|---|---|---|
| 2 | 6.5, 6.5, 6.7 | 0.3, 0.6, 1.0 |
| 8 | 2.5, 2.2, 2.4 | 5.7, 4.0, 5.5 |
| 64 | 1.3, 1.5, 1.5 | 9.7, 8.5, 8.1 |

A budget of 1 took 15 and 21 s in two earlier runs at a higher load. A budget of 2 has the shortest
freezes, but uses two thirds of the 10 s target before any state is copied. The default is 8.

## Pacing

On 19 machines with a 4 ms round trip, a storm took 1.3 s of the 10 s allowed. The first diagnosis
was that simultaneous transfers caused its p99 stall. That was not shown: a run without moves had a
p99 of 99 to 230 ms on the same network.

The moves of one operation now start evenly over 3 s. One run of three storms each:

| | unpaced | paced |
|---|---|---|
| Freeze, median / maximum, ms | 27/109, 26/114, 17/45 | 11/20, 11/19, 12/27 |
| Stall p50, ms (33, 30, 40 without moves) | 50, 82, 45 | 35, 38, 41 |
| Storm duration | 1.3 s | 4.5 s |

The paced run also has the SDK's pacing of state copied ahead, so the gain of admission pacing alone
is not measured. The p99 stayed within the network's noise. `pacing_period_ms = 0` restores the
unpaced behaviour.

## Operator commands at 40,000 services

`scripts/time_commands.py --gateways 40 --moving-routes 200` found `restore` the slowest by far:
median 4.0 s, maximum 6.6 s. It republished every route and roster although nothing had changed, and
serde encoded the backup one byte at a time. With both fixed: 1.4 s and 1.5 s. The two runs were not
alternated, and unchanged commands ran up to 1.6 times faster in the second.

Starting or cancelling a round over all services is one `apply` of about 0.6 s, which delays other
control calls. Queueing a round in slices would fix that, and is not built.

## Gateway pressure

Pressure was the used share of a gateway's whole budget. With 8,000 clients on 1 MiB, the base windows
were at 99% and the sum at 50%, so the threshold of 90% was never reached. Only a test with an
invented heartbeat had covered it.

A gateway now reports the fuller of its base windows and its logs, the two pools whose exhaustion
stops clients. The fullest of all pools was rejected without a measurement: healthy bulk transfers
fill the extra windows, and would delay every move by 2 s.

## Failure domains

With several agents on a machine, a move could stay on that machine. Agents now register the kernel's
boot id, which needs no configuration and, unlike a host name, is the same in all of a machine's
containers. A host in the source's domain counts as twice as loaded. Excluding such hosts was
rejected: with two domains every move crosses over, so the smaller one would hold half of the services.

[full-size.md](full-size.md) explains why arrivals count against a domain, and why pacing catches up slowly.
