# Network faults without netem

## Problem

Workloads delay, cut and disturb one gateway's private traffic. `bench run` must work without root,
and the development kernel has no `netem`, so even root cannot delay a packet.

## Options

| option | verdict |
|---|---|
| Fault hooks inside the gateway | Not built. The code under test would take part in its own faults. |
| A TUN device with a user-space packet queue | Not built. It needs root, and all private traffic would cross one thread. |
| A TCP relay | Built, and the default. The gateway only gains a `link_proxy` address. |
| nftables on the lab's bridges | Built, behind `--lab`. It drops real packets but cannot delay them. |

A relay cannot lose a segment, so it charges what TCP's recovery would cost: a round trip if later data
reveals the loss, and a further 200 ms timeout if none follows.

## Measurements

The demo's workload (1,000 connections, 24 moves), with 1% loss on both gateways. Three rounds, each
running all four cases side by side, on a 32-core machine with a load average near 60. All runs were
valid and passed every gate, but the absolute times are inflated.

| case | probe lateness p50, ms | probe lateness p99, ms | stall p99, ms |
|---|---|---|---|
| No moves, direct links | 0.84, 0.96, 1.06 | 4.9, 5.2, 5.3 | 15, 15, 20 |
| No moves, relay without loss | 1.07, 1.10, 1.33 | 6.0, 7.4, 7.6 | 18, 19, 40 |
| Moves, loss modelled by the relay | 1.13, 1.29, 1.35 | 11.1, 11.8, 12.5 | 27, 29, 37 |
| Moves, real loss in the lab | 1.06, 1.22, 1.23 | 8.1, 10.7, 11.3 | 25, 36, 36 |

The model and real loss agree within the noise. These links are busy, so tail losses are rare, and the
comparison says little about the timeout part of the model.

## Decision

The relay adds about 0.2 ms at the median and 2 ms at p99 even without a fault. So it is started only
for a path that one of the workload's faults needs, and the run without moves keeps it.

Lab filters match bridge ports rather than IP addresses. Hosts share a pool, so a rule on an address
would stop covering its host after a move.
