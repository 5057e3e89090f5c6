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

Python is within the target of 5 ms over Rust. TypeScript at first missed it: 5.9 ms over at p50 and 9.6 ms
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

## TypeScript's stall

Timestamps of each socket read in both Node processes split a pause of 6.5 ms as follows.

| step | ms | cause |
|---|---|---|
| The source answers `Freeze` | 0.5 | About 60 dirty parts, and the first call of `snapshot`. |
| The target applies them, and then the snapshot | 1.9 | **Two round trips.** The SDK waited for `Synced` before it read the checkpoint behind the parts. |
| Release and `Activate` | 1.8 | Four wake-ups. |
| The first 38 events | 2.2 | **Cold code.** The next 20 take 0.3 ms. |

Each row below adds one change. The stall is the median and range of nine alternating runs of ten
moves. The last columns are the time to answer a fake sidecar, as the median of 21 new processes.
The load average was 20 to 25 on 32 cores.

| change | stall p50, ms | stall p99, ms | restore, ms | first, second, third batch of 35 events, ms |
|---|---|---|---|---|
| None | 4.2 (1.9 to 6.2) | 11.8 (4.3 to 16.7) | 0.50 | 1.24, 0.49, 0.70 |
| The SDK waits for the service only after 128 KiB or a round of parts | 2.7 (1.5 to 5.6) | 8.4 (3.2 to 12.1) | | |
| `data` events instead of `for await` | 2.4 (1.5 to 4.8) | 6.8 (3.3 to 9.3) | 0.54 | 1.05, 0.39, 0.98 |
| 100 handovers of a stand-in service at the start | 2.5 (1.7 to 6.6) | 8.7 (3.4 to 13.3) | 0.50 | 0.95, 0.33, 0.27 |
| Rust SDK, in the same runs | 1.3 (1.2 to 3.6) | 6.9 (2.1 to 29.0) | | |

TypeScript's p50 is now 1.9 times Rust's instead of 3.2, and within 5 ms of it in every run. Its p99
is within 5 ms in six runs of nine, and 6.7 ms over in the worst. The unchanged code had the same
counts in these runs, so they do not show that the changes are what meets the target. Noise decides p99.

The warm-up has no demonstrated gain in the stall: it lost here, and in an earlier set of six runs on
a busier machine it won five. It stays because it shortens the first three batches by 0.9 ms. It
costs 7 to 15 ms at the start, outside the pause, and no throughput: 400,000 requests take 388 ms of
CPU with it and 392 ms without.

These did not shorten the first batch by more than 0.2 ms of 1.7: 1,000 rounds of warm-up, `--no-lazy`,
`--no-lazy-feedback-allocation` and `--always-sparkplug`. Each added 20 to 30 ms to the start. The
rest is probably the service's own cold code, which the library must not run before the release.
