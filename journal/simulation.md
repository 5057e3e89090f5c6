# Simulating the production state machines

## Problem

Real processes reach a few hundred fault interleavings an hour. The handover has far more.

## Options

| option | covers | cost |
|---|---|---|
| Real binaries on a simulated network | Everything | Needs every socket, clock and thread replaced. Not built. |
| The production `Follower`, `Holder`, `RouteMap` and `Scheduler` under small simulated drivers | All protocol logic, sampled | 4 ms a seed |
| An abstract model in stateright | One move and one takeover, exhaustively | 47,226 states, under 1 s |

Both of the last two are built. The model cannot run the production types, which hold clocks and
shared budgets and so have no hash. The simulator leaves out TLS, Raft and the real I/O drivers.

Its listeners accept any server name, and its pool has one or two spare addresses. With the production
server-name check in place, the seeded "skip the identity check" bug could never have been caught.

## Result

A million seeds passed twice, before and after backlogs were copied ahead. The first million had 7.7
million moves, 1.1 million aborts and 660,000 takeovers. All four seeded bugs are caught within 2,000
seeds, and removing any of eight rules gives the model a counterexample.

**Wrong guess:** that the simulator would find the bugs. It found none. Those that reached main were
all outside its world: a burst of 15,000 opens, a target outside the address pools, a second worker
that started from a stale route, a holder without clients that no gateway dialled, and a retry storm of
4,600 clients. Its gateways have one worker, dial every service, and keep three streams each.

## Admission and the handshake queue

With `--floods`, each new client passes the production `Admission` and, on TCP, `HandshakeQueue`, while one IPv6 prefix floods
both and may stall after its signature. It is an option so that other seeds keep their random draws. The checks count connections
themselves. 2,000 seeds passed, and each of six seeded bugs was caught.

One acceptor serves all workers and processes of a simulated gateway. So the drivers in `tcp/handshakes.rs` and `quic/attempts.rs`,
PROXY sources, idle HTTP connections and permits across an upgrade are not simulated.

## Failures in combined modes

| seeds | symptom | cause |
|---|---|---|
| `--operations` 95015120 and three more, and 59 with `--change-routes` | An instance keeps a log for 60 s | A replaced gateway process exited when its own tunnels were idle. The holder had not read its last acknowledgement, or had sent frames that crossed a close. |
| `--change-routes --operations` 811 | A rollout never finishes | Its deleted canary kept an open trial, and its record waited for a dead host. |
| 218238 | No takeover within 25 s | Both live hosts were quarantined, one for a failure that preceded two successful starts on it. A start now clears that blame. |
| 419664 | The same | Starts had really failed on both, and a takeover then waits, as documented. The simulator now uncordons them in that case alone, which none of 10,000 further seeds reached, and keeps its limit. |
| `--change-routes --floods` 427967 | A reachable holder is fenced | The source released and died unreported, the target was cut off from control, and the only gateway restarted. A gateway now dials a granted target when the source's link fails. The first version reset clients in 4 of 30,000 seeds, because both instances created a tunnel. The second kept the target of an aborted move, which no seed showed. |
| `--replicas` 7000584 | No host can start a replacement | See [loss-policy.md](loss-policy.md). |
| `--replicas` 3409001930 | A replica is dropped 1 s after its connection failed | The holder had just reported it as silent, control had kept both, and the next request waited for its interval. A failure now repeats the request at once, and when the query ends. |
| `--replicas --floods` 100870 | A hung replica is not dropped | The oracle's fault. An acknowledgement in flight ended the wait, and the next began 0.9 s later. Each of at most two waits now has its own deadline. |

A seed's run changes with the code, so each fault of the product also has a test in `splice-map` or `splice-proto`. Before the last of these fixes, 21,000 to 29,000
seeds passed in each of the eight modes with replicas.

**Wrong guess:** that the first row was a lost acknowledgement, which no instance can tell from a partition. The check was relaxed to 85 s for that, and the
simulated process also waited 3 s, which the real one never did. Both are undone.

| way to exit | result |
|---|---|
| A message that closes the tunnel | Not built. It needs a new wire version, and rules for a frozen or replicated holder. |
| Three acknowledgements without a frame, with a ping after any input | 2 of 60,000 seeds failed. Pings piled up on a new link, and their answers arrived together. |
| One counted acknowledgement for each round trip | Chosen. A real gateway stopped in 24 ms instead of 21, in one run each. |

An acknowledgement does not name its ping, so this is no proof. A holder that does not answer within the link timeout, and a replica that is promoted
after the exit, still keep those frames until the tunnel timeout.
