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

`--change-routes --operations --seed 59` fails the recovery bound, also without floods. It was not traced.
