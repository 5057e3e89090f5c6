# The stall of a move

All single-machine figures are from a 32-vCPU AMD EPYC virtual machine that runs clients, gateways,
services and control together. "Busy" means a load average of 50 or more from other work.

## Roofline

A pause needs the checkpoint's encoding and restore, one round trip for `Staged`, and half of one for
`Release`. The gateways then resend. With no connections to encode, loopback gives 0.1 ms. The tunnels of
2,000 connections take 0.5 ms to encode and restore, so the floor is about 0.6 ms plus the service's own
last changes. The measured median is now 1.0 ms.

## Where the time went

`experiments/pause_timeline.py` gave this median timeline for the first version, in the storm:

| step | ms since the pause began |
|---|---|
| Source has encoded tunnels, streams, snapshot | 0.3, 0.9, 1.7 |
| Target has restored them | 2.0, 3.8, 7.4 |
| Target activates | 8.0 |

Restoring cost three times as much as encoding, because a new process takes a page fault for every
4 KiB that it allocates.

**Wrong guess:** that the pause would be the stall. Probes of services that did not move were as late as
those that did, 130 ms or more. The tail came from everything around the pause: 25 process starts, state
copies and 200 handshakes within 0.3 s.

## Changes

| change | measure | before | after |
|---|---|---|---|
| Fault in the target's heap ahead | Export to import, median of each of three alternating runs, ms | 7.3, 8.5, 5.9 | 4.4, 4.9, 4.4 |
| | The worst of each run | 19, 17, 11 | 7.9, 9.6, 6.5 |
| That, and copying the stream table ahead | Encode and restore, 2,000 connections, one run, busy, ms | 1.0 | 0.5 |
| | 100,000 connections | 96 | 28 |
| The test service copies its sessions ahead | Median pause, busy, ms | 4.1 | 1.1 |
| Seed AWS-LC from the operating system | Median process start, one run of 20 moves, busy, ms | 82 | 20 |
| Spread a batch's admissions over 3 s | Light storm, stall p99, ms | 36 (one run) | 17, 6.4, 12 |
| Pace the copy ahead and the admissions | 19 machines, 4 ms round trip, three storms, median/worst pause, ms | 27/109, 26/114, 17/45 | 11/20, 11/19, 12/27 |
| Copy backlogs ahead | See [large-state.md](large-state.md) | | |

The test service's change is a gain for services that use parts in the same way, not a gain of the SDK.

From `ac6cd71` to `d8c85c9` with the new seeding (stream table, both kinds of pacing, and other changes in
between), the light storm's p99 went from 1,090, 140 and 216 ms to 78, 55 and 47 ms in alternating runs.
All six were invalid by generator lag, and the hypervisor stole up to 19% of the CPU.

Pacing has a price: a storm takes 3.3 s instead of 0.3 s. The pacing of the copy was never measured
apart from that of the admissions, and neither was the padding that opens the TCP windows.

## Tried without keeping

Sleeping and waking took a third of the CPU of clients, gateways and instances alike. Making a loaded
instance wait 0.3 ms between turns cut its CPU from 1.52 to 1.14 cores (one run, busy). With that in all
three loops, the median latency rose by 1.7 ms. The SDK does not do it. The same code is the gateway's
`min_turn_us` switch, which did not help the full storm: p99 565 ms against 326 ms, one run each.

## Before batching under load

`python3 experiments/stall_table.py target/release/splice CASE...` at `e8989a7`, on an otherwise idle
machine. `light` keeps the 100,000 connections and their state, with a third of the messages. `small`
has 20,000 connections with the full traffic. Every run was valid and passed every gate.

| case | stall p99, ms | without moves | target | verdict |
|---|---|---|---|---|
| `storm` | 326 | 401 | 25 | Missed |
| `storm:light` | 17.2, 6.4, 11.6 | 5.6, 2.6, 3.4 | 25 | Met |
| Its bystanders | 18.7, 5.2, 9.9 | 5.0, 2.7, 4.2 | 2x | Missed: 2.4x |
| `storm:small` | 4.0, 3.2 | | 25 | Met |
| `storm-control-crash:light` | 16.1 | | 1.5x of 11.6 | Met, one run |
| `storm-gateway-pause:light` | 14.6 | | 1.5x of 11.6 | Met, one run |
| `storm-gateway-crash:light` | 29.6 | | 1.5x of 11.6 | Missed, one run |
| `storm-link-loss:light` | 58.4 | | 250 | Met, one run, modelled loss |
| `single-move:small` | 3.2, 2.4, 3.0 | 2.8, 2.3, 3.1 | 5 ms more | Met |
| `readdress:small` | 4.0, 2.4, 3.2 | 2.8, 2.3, 3.1 | 1 ms more | Met by the median run |

The last two share one run without moves. The script then shortened each run; it now runs whole files.

- **The full storm** overloads one machine with or without moves; its median pause is still 1.2 ms. A
  quarter of its traffic took 9.2 cores (clients 2.8, instances 1.5, gateways 4.9) with a flat profile,
  which extrapolates to 38.
- **Bystanders:** a sample is the maximum over a window, and the window is 5.3 s with moves but 3 s
  without. That inflates the ratio by an unknown amount. The rest was not traced.
- **Gateway crash:** 12,500 clients redial within the window, and their handshakes share the survivors'
  event loops. That is the likely cause; it was not profiled.

## Against the baseline commit, before batching

`splice bench run workloads/storm.toml --quick`, unmodified, on an otherwise idle machine. Three
alternating runs with one seed. Every run passed every gate. At `e1c9603` gateways and clients run at
nice -15.

| | `61f3a6f` | `e1c9603` | `e1c9603`, one worker per gateway |
|---|---|---|---|
| Valid | No: generator lag 57 to 61 ms | Yes | Yes |
| Stall p99, ms | 524, 717, 512 | 90, 93, 78 | 110, 94, 120 |
| Stall p99.9, ms | 602, 766, 643 | 115, 127, 94 | 117, 101, 132 |
| Bystander p99, ms | 578, 688, 545 | 81, 60, 62 | 106, 98, 116 |
| Export to import, median, ms | 7.0, 6.0, 6.0 | 1.4, 1.2, 1.2 | 1.0, 0.9, 0.9 |
| Probe lateness over the run, median, ms | 25, 22, 23 | 4.3, 4.2, 3.7 | 24, 20, 19 |
| Longest round, s | 0.9, 1.1, 0.8 | 3.4, 3.4, 3.4 | 3.3, 3.3, 3.3 |
| Peak memory of a gateway, MiB | 168 | 151 | 151 |

The median p99 is 5.9 times lower, and still misses the 25 ms target. The baseline's runs are invalid, so
that ratio includes the generator's own gains and the priorities. The pause is 5 times shorter, much of it
from the test service's copy ahead. One worker per gateway, tried for larger batches, made the stall worse.

## Total, with batching

[Batching under CPU contention](batching-under-load.md) and thin LTO made the full storm fit. At `800c3bf`,
alternating with the baseline, the stall p99 was 23.4, 16.4 and 15.7 ms against 606, 606 and 594: 37 times
by the medians. Three other runs, ten minutes earlier on the same machine, gave 40, 40 and 30 ms.
[Performance](figures-0.1.0.md#storm-on-one-machine) has every case. What remains:

- **The floor is the machine's.** Without moves the p99 is 14 to 17 ms, since a sample is the worst of
  about 400 probe messages that each cross five batching loops. The pause is 2 ms. One move is within the
  spread of those runs. A readdress is 2 to 3 ms above it on both machines, and so are its bystanders; it was not profiled.
- **Bystanders** are as late as the moving connections, so the rest is CPU time for process starts, state
  copies and handshakes. The 2.4 times above was not only the unequal window. A longer
  `pacing_period_ms` should trade it against the storm's duration, but did not at [full size](full-size.md).
- **A crashed gateway's** 12,500 clients redial within the window. Their handshakes are the likely cause
  of the 2.2 times. Neither this case nor the control leader's crash was profiled.
- **Link loss** through the user-space relay doubles the links' system calls on a machine that has no
  cores for them. One run of three collapsed to a p99 of 2.4 s and failed gate 5. The hypervisor withheld 152
  CPU-seconds in the six minutes around it, against 3 and 11 in the other two. We did not repeat it.

An idle Intel Xeon needs half the system time for the same traffic, and met every goal of the storm at
`574de1d`: 12.0, 6.4 and 7.4 ms, against 4.4 without moves.
