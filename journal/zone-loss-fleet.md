# The loss of a zone on many machines

## Question

Does a fleet of 2,000,000 connections and 4,000 replicated services lose its leader's zone, during a reshuffle, without a lost state, a reset on a
surviving gateway or a needless failover? And do unmodified servers move between machines with unlike processors meanwhile?

One machine cannot answer that. It [holds 30,000 connections](zone-repair.md) at production traffic, on one clock, and on links that lose no packet. In
[earlier runs](fleet-runs.md), every needless failover came from a real network, and the repair of a zone copies 2,700 replicas over it at once.

## The smallest set that answers it

| role | machines | why |
|---|---|---|
| Gateways | 40 with 4 cores | Each needs its own address. |
| Hosts | 90 with 4 cores, 6 or 7 agents each | 60 remain, with 67 services each. That [passed before](replica-congestion.md#runs), and 134 saturated the network. |
| Control | 5 with 4 cores | A zone takes one or two. |
| Clients and the driver | 30 with 4 cores, and one with 8 | As in the earlier runs. |

`workloads/fleet-zone-loss.toml` had never run, and had two faults. It had no unmodified server, so it now has 30, which move before and after the
loss. And 25% of its clients used TCP: the 26 remaining gateways would have needed 19,200 descriptors each for those alone, beside 4,500 links, with a limit of 20,000. It now has 15%.

## Rehearsal

Its `[small]` table ran once through `bench prepare`, `machine`, `driver` and `merge`, with 15 network namespaces as the machines. It was valid and passed every gate:
8 failovers, none needless, a failover p99 of 1,303 ms, protection after 4.1 s, and 12 of 12 moves of unmodified servers.

On several machines, `zone_crash` stops the zone's processes. Their kernels still acknowledge TCP segments, which a machine without power would not.

## The run

One run, seed 1, of a release build of `acb04f2e` with affinity and three workers on each gateway. It held 166 virtual machines for 10 minutes, or 119 core-hours.
Six or seven agents shared each host machine. The network was a mesh of software tunnels with an MTU of 60,000 bytes and a round trip of at least 3 ms, whose CPU time the machines paid.
The traffic was the workload's thin profile: 72.7 million messages in all.

**The answer is no.** No byte was wrong in 8.26 GiB, and control's history was linearizable. But the run failed gates 3 and 5, and was invalid by the generator's lag (p99 6.9 ms against 5).

| figure | result | target |
|---|---|---|
| Replicated services that lost their state | **1** of 4,000 | 0 |
| Unexcused resets | **26,664** of 2,017,166 connections | 0 |
| Failovers | 1,446, of which **126** were needless | none needless |
| Recovery of clients on live gateways | p50 111 ms, p99 **5.3 s** | p99 1.5 s |
| The lost gateways' clients, from their first retry | p50 131 ms, p99 **10.7 s** | p99 2 s |
| Longest time without a replica | 27.8 s | 120 s |
| Election, and the zone's fence command | after 1.1 s, and after 22.6 s | 30 s for the restart |
| Moves of replicated services, and of unmodified servers | 500 of 500 after 40 retries, and 60 of 60 | all |

**The lost service.** It moved into the doomed zone 2.8 s before the loss. At 0.9 s before it, its new replica did not hear the holder, and control replaced
that replica. The replacement had started, but had no checkpoint when the zone stopped. The service restarted empty after the fence, and 729 connections were reset.
P9 allows that, since the service was unprotected. The fault is that it was unprotected without a failure.

**The 200 ms timeout is too short for this network, with or without a zone's loss.** Holders asked to drop a live replica for 92 services before any client had connected, 136 during
the ramp, 29 in the ten seconds before the loss, and 871 after the first seven seconds of the repair. 42 failovers preceded the loss. Each such drop starts a new copy, which adds to the congestion.
Stolen time was 5% of the busy time on the median host, and 34% on the worst; on gateways 5% and 48%.

**The resets.** 19,189 are the generator's own, after 5 s without a reply, and 6,746 are failed dials, most of them QUIC handshakes that the gateway closed. 729 belong to the lost service. The first was 30 s into the ramp,
40 s before the fault, so they do not all come from the zone. They were not traced further. 1,320 failovers were committed 2.4 to 4.1 s after the loss, although a leader existed after 1.1 s. With 200 services on one machine, the p99 is 1.4 s. That was not profiled either.

**Unlike processors were not tested.** Every machine had the same AMD EPYC model. Three of them, one a host machine, ran Linux 6.18 and the others 7.3.

**A second look at the resets.** They hit TCP and QUIC alike (1,759 and 17,392 timeouts, with 15% of the clients on TCP), so their cause lies below both. Before the fault no gateway
logged a failed link, and each used at most 1.7 cores for its three workers. The failed dials ended after 10 s, the gateway's handshake timeout. One client machine had 419 s of stolen time against
490 s of busy time, and three gateways had 265 to 319 s. That points to packet loss between clients and gateways, but the run kept no drop counters, so it is not proven.

## What follows

A timer alone cannot tell a slow path from a dead peer. A holder should drop its replica only on evidence that the replica's host is gone, as a failover should need for the holder's.
Until then, a replica that was replaced while its host lived could be kept until its successor has a checkpoint, but it is stale once the holder has sent ungated output, so it would not have saved this service.

[A replacement now needs that evidence](bugs/slow-network-drops-replicas.md), or a much longer silence.

## The second question

Do [replacement on evidence](bugs/slow-network-drops-replicas.md) and batched reports keep live replicas on that network, and so every service's state? Stalled processes
on one machine [reproduce the drops](../experiments/slow_hosts.py), but not the congestion that each new copy adds. The same machines and workload answer it, so that the two runs compare.

## The second run

One run, seed 1, of a release build of `291ba843`, on the same shape of 166 machines, for 7 minutes. It was valid. **The replicas held, but the run still failed gates 3 and 5.**

| figure | first run | second run | target |
|---|---|---|---|
| Resets by a replicated service's lost state | 729 | 0 | 0 |
| Needless failovers | 126 of 1,446 | 0 of 1,325 | 0 |
| Unexcused resets | 26,664 | **50,795** | 0 |
| Recovery of clients on live gateways, p50; p99 | 111 ms; 5.3 s | 104 ms; **33 s** | p99 1.5 s |
| The lost gateways' clients, from their first retry, p50; p99 | 131 ms; 10.7 s | 136 ms; **19 s** | p99 2 s |
| Longest time without a replica | 27.8 s | 20.4 s | 120 s |
| Moves of replicated services, and their retries | 500, 40 | 500, 165 | |
| Moves of unmodified servers, and their retries | 60 | 60, 14 | |

Control had logged every failover 2.4 s after the election. We did not collect its records of lost state, so the first row rests on the clients' resets alone.

Of the resets, 50,069 are the generator's own, after 5 s without a reply, and 726 are failed dials. So the clients' tail became worse, and we do not know why. Two explanations fit:

- **The network and the machines.** The 27 surviving gateways had 3,000 to 77,000 retransmitted segments each, and up to 141 s of stolen time. Links to live hosts timed out. The first
  timeouts of every large class of resets were on one gateway. Clients that do not move stalled for 8.5 s at p99.
- **The batches.** All 1,325 failovers now commit together, so every gateway dials all promoted replicas at once, while a third of the clients reconnect. The first run spread that over 1.7 s.

Pacing the repair's copies and the reconnects would tell the two apart, and is untried.

Four machines ran Linux 6.18, and the others 7.3. A move from the newer kernel to the older was refused, because the older vDSO lacks `__vdso_futex_robust_list64_try_unlock`.
Those services moved on a retry to another host. The processors were again all AMD EPYC.
