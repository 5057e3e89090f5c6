# The cost of QUIC at the fleet's shape

## Problem

One worker of the full fleet has 6,250 connections, so their state is rarely cached. Release 0.1.0
was 2.3 to 2.7 times above [a minimal sealed UDP transport](link-designs.md). The targets, over 0.1.0's capacity with services
spread over all gateways, were 1.4 times with spread, 1.7 with affinity, and 2.5 with affinity and [AF_XDP](quic-xdp.md).

## Result

**All three speed targets are missed: the ratios are about 1.0, 1.2 and 1.8.** An idle connection takes 8% less memory.

`experiments/quic_fleet_cost.py` ran 0.1.0 and the new code alternately with the same generator and services, on a 32-core AMD EPYC VM
that ran nothing else. Its host was contended in the later runs. The VM waited for a CPU for 0.3, 0.6 and 19 s in 0.1.0's runs of 30 s,
and for 0.9, 85 and 84 s in the new code's runs of 75 s. So the second pair is unequal, and only the first is undisturbed.

| thousands of messages a second per core | echo | game | chat | geometric mean over 0.1.0 |
|---|---|---|---|---|
| 0.1.0, spread | 42, 44, 28 | 59, 52, 42 | 46, 40, 30 | |
| Spread | 52, 23, 34 | 54, 27, 37 | 38, 26, 31 | 0.99, 0.56, 1.03 |
| Affinity | 54, 37, 35 | 73, 52, 57 | 50, 40, 32 | 1.21, 0.94, 1.22 |
| Affinity and AF_XDP | 84, 46, 62 | 104, 77, 62 | 70, 59, 54 | 1.76, 1.32, 1.81 |

An idle connection took 17,166 to 17,188 bytes, against 18,699 to 18,704. These runs still had the allocator hook, whose removal
saves another 512 bytes and costs about 2% of the speed.

The spread row shows none of the gains of 4 to 8% that the changes below have by themselves. That is within the noise, but the gateway
was also restructured after 0.1.0, and that cost was not measured alone.

## Profile

Echo with affinity at 25,000 to 30,000 messages a second, before the changes, on a loaded machine:

| share of the worker's time | sockets | AF_XDP |
|---|---|---|
| Kernel | 40% | 27% |
| Of all time, the entry of soft interrupts, probably the VM's cost of interrupts | 8% | 7% |
| Waiting in the prefetch | 11% | 13% |
| quinn's functions | 15% | 18% |
| Splice's other functions | 10% | 13% |
| Collections, ciphers and the links' TLS | 19% | 24% |
| Allocator and copies | 5% | 6% |

With sockets, UDP sends were 9%, UDP receive calls 4% and link writes 6%. No function of quinn reached 2%. A packet had about 200 cache lines
prefetched: a structure of 6,784 bytes, and the starts of 42 heap blocks on about 25 pages.

## Roofline

The minimal transport is no bound for a gateway on a QUIC library. [quinn alone](quic-libraries.md) needs 8.2 µs for an echo on a cold connection in its calmest
runs, or 4.1 µs a message, and no other library needs less. Adding that to the prototype gives the bounds for echo. The terms come from different runs, so they are rough.

| | prototype, µs | with quinn, µs | bound, k/s | bound over 0.1.0 | reached, k/s |
|---|---|---|---|---|---|
| Spread | 13.5 | 17.6 | 57 | 1.4 | 52 |
| Affinity | 9.2 | 13.3 | 75 | 1.8 | 54 |
| Affinity and AF_XDP | 3.2 | 7.3 | 137 | 3.3 | 84 |

The first two targets are thus at the bound of a gateway whose tunnels cost nothing. The last bound is optimistic, because the prototype's higher rate
let it merge messages into 0.34 link packets each, where the gateway needs 0.76.

## Each change by itself

`experiments/quic-fleet-variants.patch` selects a random variant every 10 to 100 ms in one process. The figures are changes in the worker's CPU time per
message with affinity, in three runs at load averages of 100 to 200. Their standard error is 1 to 2 points. The first two rows used sockets, and the others AF_XDP.

| change | % | kept |
|---|---|---|
| Huge pages for the connections' heap. Separate processes on the VM above. | echo +1, -7, -4; chat -5, -4, -8 | yes |
| Acknowledge within 35 ms instead of 25 | game +2, -3, -3 | yes |
| Expand the packet key for each short packet | echo 0, 0, -1; chat -3, -3, 0; game -1, +1, +2 | yes, for memory |
| No prefetch of heap blocks, and so no allocator hook | echo +2, +4, +3; chat +1, +5, -3; game +2, +2, +2 | yes |
| No prefetch at all | echo +1, +4, +5; chat +8, +4, +2 | no |
| Prefetch 1 kB of each block | echo 0, 0, +4; chat +5, +3, 0 | no |
| Prefetch only the blocks; every second line of the structure; to L2 | chat +5, +1, +1; +4, +2, -1; +11, -6, +3 | no |
| Prefetch again before sending | chat -1, +4, +1; game +2, -1, -1 | no |
| Decode a batch first, then serve each client while it is in L1 | echo -1, -2, +1 | no |
| That, and prefetch the next client 20 lines at a time meanwhile | echo +1, +4, +2 | no |
| A pool for small packet buffers | echo 0, -1, +2 | no |
| Read 512 packets a turn instead of 128 | game +2, 0, -1 | no |
| No [frame scan](quic-input.md), to learn its cost | echo -1, -2, +1 | no |

The wrong guess was that spreading the prefetch over the previous client's work would hide its 13%. It gained nothing. The
current client's own misses probably need the same miss buffers, but the VM has no hardware counters to confirm that.

**Huge pages.** glibc grows a thread's heap in small steps, so no page fault gets a huge page. Raising `M_TOP_PAD` would also stop it from returning memory, and
[mimalloc](quic-cost.md) costs memory elsewhere. So a short-lived thread calls `MADV_COLLAPSE` on each 2 MiB region that new connections have filled.
106 of a gateway's 148 MiB then had huge pages. New connections a second were 2,576, 2,093 and 2,752 with them, and 2,664, 2,012 and 2,307 without.

**The allocator hook** recorded each connection's heap blocks for the prefetch. With huge pages it gains about 2%, before its own cost. That does not justify an unsafe
global allocator in every process, so it is removed. Commit 757f57e still has it. A machine with transparent huge pages set to `never` gets neither gain.

**Acknowledgements.** With ticks 33 ms apart, a quarter of a game's inputs were acknowledged in a packet of their own. The longer delay costs a client
10 ms more before it repeats a lost last packet. The clients' own acknowledgements remain. They are half of chat's packets, and
[delaying them](quic-cost.md) makes a lost message wait too long.

**Compact keys** and a first allocation of one substream instead of four more than pay for the memory that other features added. Bulk transfers gave 2.55, 2.61 and
2.00 Gbit/s with compact keys, and 2.06, 2.95 and 2.98 without, which the test machine cannot tell apart.

## Not built

- Decrypt a lone acknowledgement outside quinn, and hand it over with the connection's next event. That would save one of chat's two cold accesses, an estimated 7 to 9%.
  But the gateway would have to duplicate quinn's loss detection to cancel the timer.
- `sendmmsg` had already [gained nothing](quic-cost.md), and the entry of all system calls is 1% of the profile.
