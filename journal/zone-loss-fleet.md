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
