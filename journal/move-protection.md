# A move never costs a replica

## Problem

Release 0.4.0 [protected most moves](bugs/move-drops-replica.md), and gave the replica up in six listed cases. Two of them existed only to keep a stall short:
a state over 64 MiB, and a copy over 1 s after the activation. Those rules fired when protection mattered most. In a zone's loss during a reshuffle on 200 Mbit/s
links, 39 of 200 services dropped their replica for a slow copy, and 2 then lost their state. A target that was cut off at its activation made its own copy slow, dropped its healthy replica,
and [reset every client](bugs/isolated-host-wins-in-move.md).

## The copy after a move

The target's replica already has every part, because the target relays the move to it. But `restore` may change keys or formats, so 0.4.0 sent all parts again.

A prototype was measured on 7 cores of a busy machine, in release builds, with one Rust service and 2,000 clients. Each cell is the median time in ms from the pause to the first output, of four moves.

| option | 1 MB | 16 MB | 64 MB | result |
|---|---|---|---|---|
| No replica | 1.0 | 1.1 | 1.1 | |
| Send every part again | 8.2 | 25 | 73 | Release 0.4.0 |
| Serialize every part, and send those whose digest differs | 6.4 | 11 | 24 | Chosen |
| Also declare an unchanged `part_format`, and compare after the first output | 6.3 | 5.4 | 5.2 | Rejected: a wrong declaration corrupts the state if the target dies during the comparison. |
| Also acknowledge a checkpoint before decoding it | 3.2 | 3.4 | 3.4 | Chosen, and not measured without the declaration. It saves 2 to 3 ms. A decoding error then costs only the replica. |

The prototype compared parts in a loop of its own, with xxh3. It had to exclude dirty parts, because a client could choose a collision, and it did nothing for a sidecar's child.
The built version filters the ordinary copy instead, so every language shares it. Its digest is GMAC with a key that never leaves the process, so dirty parts need no special case.
We did not time GMAC against xxh3.

A Python service with 48 MB in parts of 64 KiB had these longest stalls of one client, in ms. The debug builds ran alternately, three moves each, on 32 cores at a load average of 120 to 170.

| build | first run | second | third |
|---|---|---|---|
| 0.4.0 | 309, 161, 223 | 214, 309, 272 | 561, 338, 194 |
| With reuse | 79, 99, 82 | 62, 90, 77 | 76, 89, 99 |

**Removing the timeout exposed a lost wake-up.** The replicator asked the sidecar for parts before it wrote its backlog, and an emptied backlog caused no turn. An idle service thus copied one slice
for each timer. Its first replica of 70 MB was not in sync after 60 s. With the write first, a whole test with two moves and two failovers of that service takes 6 s.

## A copy that is too slow

After the release nothing can abort, so the source must decide.

| option | result |
|---|---|
| A limit on the size | It misses slow serializers, and ignores that equal parts are no longer sent. |
| Compare in the pause, before `Staged`, under the freeze timeout | Not built. A sidecar's child would have to serialize parts before its activation, which no library supports. |
| The source sums the times of its first round | Not built. One slow handler or preemption would abort a move. |
| The number of slices in that round, times their lower quartile | Chosen. Above 1 s, or a longer freeze timeout, the attempt aborts before its pause. It underestimates a state with a few very slow parts. |

The estimate cannot know that a new build changes every part. That move stalls for a whole copy, and keeps its replica. A `poll_prepare` that copies nothing for 5 s behind
the closed gate still costs the replica, as a handler that never ends does.

## No room, or no next replica

`ServiceRecord::must_keep_protection` replaces the separate conditions in admission, eviction, the grant and three timeouts. A move waits or aborts, except in three cases:

- **It is forced.** An operator needs some way to move a program that runs only once on a host.
- **The holder departs.** After SIGTERM, in a shutdown or without gateways, staying costs more than the replica.
- **An evacuation leaves one host.** No wait would protect the service. Requiring `--force` would also override the vetoes for every other service of that host.
  A third host that is only dead does count, so that evacuation waits and fails.

Three mistakes showed up in the map's tests and in reading. Blaming the target's host for a failed next replica sent the retry's target to the faulty host. A timeout blamed the next replica for a target that had not started.
And judging each move by itself let a policy's move block an evacuation behind it.

## Checks

- `tools/splice-sim/tests/isolated_host_model.rs` has 1,280 states, and a counterexample for each of four removed rules. Its timeouts are exact, so it says nothing about late answers.
- `splice-sim --replicas --move-faults --isolated-hosts` cuts one host off, except from control, at a random step.
- `tests/faults/test_protected_moves.py` does that on real processes, for 8 steps and 4 roles.

## A replica on an evacuated host

An evacuation released every replica on its host at once. With three hosts of two slots and three protected services, it
exited 0, and one service stayed unprotected for good.

| option | result |
|---|---|
| Check for room when the command is applied | The log has no heartbeats, so it cannot know live hosts or free memory, and two evacuations count the same slot. |
| Fail the evacuation if no new replica is in sync in time | The answer is true, but the protection is already gone. |
| Move the holder, which builds a new pair before the old one ends | No unprotected moment, but it stalls the clients of a host that is not being patched, and needs two free slots instead of one. |
| The scheduler releases each replica when it can reserve a host for the next | Chosen. It also paces the releases by the move budgets, so fewer services are unprotected at a time. |

A service is still unprotected while its new replica starts and copies. Closing that gap needs a holder that feeds two replicas.
