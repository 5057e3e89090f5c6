# A sidecar instead of language bindings

## Problem

Most services are not in Rust. Bindings need a native build for each language and platform, and two
event loops in one process. A Unix socket needs neither, but puts events in flight between the SDK's
checkpoint and the service's snapshot.

## Design

- **A marker makes the cut.** `Freeze` queues behind the events, and `Snapshot` behind the commands
  that they caused. Acknowledging events and replaying the rest would also work, but costs bookkeeping
  on every message instead of one local round trip for each move.
- **Requests can cross the marker.** A service may ask for `Writable` after `Freeze` was sent. The
  answer must not reach the frozen source, so it travels with the snapshot.
- **A late snapshot is not the next move's.** After a freeze timeout, the sidecar counts the unanswered
  requests and discards their answers.
- **One switch pauses all input** while the child is behind. Pausing stream by stream would let one
  message of each stream past the memory budget.
- **`--forward` checks the listener, not each connection.** Finding an accepted socket among a child's
  descriptors is linear in its connections. One `sock_diag` check covers all connections of a turn.

## Measurements

`experiments/sidecar_comparison.py`, 32 cores, loopback: the ledger with 2,000 TCP connections, 8,000
requests a second, and ten moves in each of three runs. Stall is the worst lateness of each of 20 probes
in each move, so p99 is close to the worst move.

| service | stall p50, ms | stall p99, ms | throughput over Rust's |
|---|---|---|---|
| Rust SDK | 1.9 to 2.0 | 4.9 to 5.8 | 1 (790,000 a second, possibly the generator's limit) |
| Python | 3.7 to 4.2 | 6.7 to 8.2 | 0.69 to 0.87 |
| TypeScript | 6.6 to 8.8 | 11.3 to 15.4 | 0.64 to 0.86 |

Python is within the target of 5 ms over Rust. **TypeScript misses it**: 5.9 ms over at p50 and 9.6 ms
at p99, in the median run.

## What did not help

| attempt | stall p50 without, ms | with |
|---|---|---|
| `Sync`, so that the pause starts only after the target's child has applied its parts (TypeScript) | 7.5 to 7.9 | 6.6 to 8.8 |
| The same (Python) | 3.2 to 3.8 | 3.7 to 4.2 |
| `node --no-lazy --min-semi-space-size=32` | 6.6 to 8.8 | 7.3 to 7.7 |
| One part for each stream, instead of a whole snapshot (Python) | 4.2 to 5.1 | 3.9 to 4.4 |

The first was a wrong guess. A new Node process took about 20 ms to apply 2,000 parts on a busy machine,
and parts still in the socket counted as copied, so that looked like the cause. `Sync` stays, at the
cost of up to one local round trip: without it, a slow `restore_part` can carry a socket buffer of
work into the pause.

A timeline on a busy machine puts Node's worst lateness at the cutover itself, about half before the
release and half after it, and not at later garbage collections. Against a fake sidecar, a new process
answers its first 20 events in about 2.7 ms, and the next 20 in 0.8 ms. The likely cause is that every step
of a handover runs for the first time in its process. A rehearsal on the target would test that, but
would run service code before the release, so it was not tried.
