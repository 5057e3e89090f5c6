# Takeover and restore: what counts as evidence

## Problem

A takeover discards state that nothing can replace, so a false one is worse than a slow one. A fence
that ends early lets two instances serve one service.

## When a holder is lost

| option | result |
|---|---|
| Its agent is silent | Not built. A crashed agent would cost all its healthy instances. |
| Every instance sends heartbeats | Not built. That is 80,000 calls a second at 40,000 services, and a partition from control alone still looks like a crash. |
| Instances send heartbeats only while their agent is silent, and gateways can contradict the silence | Chosen. A dead host takes two timeouts of 3 s to detect. |

A crash under a live agent needs no timeout. From SIGKILL to a committed new holder took 81 to 164 ms
in nine runs of `scripts/compare_host_budgets.py` on a busy machine, polling included.

The first version required that half of the registered gateways be in contact. A test of a 400 s
control outage broke it: every gateway expired from the roster, zero of zero counted as half, and the
service was fenced. At least one gateway must now be a witness.

A gateway without a link also counted as a witness, and gateways dialled only for a client. So a
healthy holder without clients lost its state when its host was cut off from control alone. The fault
matrix missed that, because every service in it has clients. The same happened to one of 60 services
in 2 of 5 runs when an agent died during a control outage: an instance starts its heartbeats only
after it has reopened its watch, and the retry gate can delay that past both timeouts. Gateways now
dial every suspected holder. The cost is a permanent link to each service that has no agent.

These rules still lost state in network faults. [One policy](loss-policy.md) replaced them later.

## When a restarted gateway may confirm

Counting a registration as proof that the last incarnation exited is unsafe: a paused machine and
its replacement can share a name. Never counting it blocks a takeover for good after a host and a
gateway die together. So a gateway presents a number from a file that it holds locked. An equal
number transfers the duty to confirm, and another leaves the old incarnation to an operator.

## Restore

| option | result |
|---|---|
| Replace the map and fence everything | Not built. Restoring one deleted service would cost every other service its state. |
| Add a constant to the backup's version | Not enough. Two restores of one backup into empty clusters would repeat numbers. |
| Merge, ask each unknown holder whether it is active, and continue from the time in microseconds | Chosen. |

The first version dropped pending grants. A granted move finishes without control, so recovery from
a surviving disk would have stopped the real holder. Grants are now kept.

A service that moved after the backup still lost its state if every control disk was lost, because
the map could not verify an instance that it never committed. [Adoption](restore-adoption.md) fixed that later.

## Evidence

`crates/splice-map/tests/map/random_faults.rs` runs requests, crashes, silences and elections, with
reports delayed, reordered and repeated. It found no violation in 12,000 seeds. Seeded bugs:

| bug | caught by |
|---|---|
| The fence omits the pending target | Seed 37, and two scenario tests |
| A confirmation from before the fence counts | Seed 2, and six scenario tests |
| A gateway's removal counts without acknowledgements | One scenario test only: the random runs remove no gateway |

The scenario tests also found that a release to a target that had already died was reported as a
completed move. The random runs missed that, because they check no outcomes.
