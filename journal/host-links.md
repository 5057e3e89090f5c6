# One link per service, or one per host

## Problem

With sparse traffic every message has its own link write, and a gateway core carries 52,000 messages
a second against 135,000 on a few hot services ([costs](gateway-cost.md)). One link per host would
let services share writes. That design had been rejected without a measurement.

## Options

`experiments/host-links` runs three designs with one event loop and the product's TLS streams and
socket options.

| design | path from the gateway |
|---|---|
| Direct (the product) | One TLS link to each service. |
| Terminating | One TLS link to a relay on each host, then plaintext over a Unix socket to each service. |
| Passthrough | One TCP link to the relay, which forwards each service's own TLS records over its Unix socket. |

3,600 TLS clients send 128-byte Poisson echoes in an open loop and check every byte. Service rates
follow a Zipf law with exponent 0.5. The gateway has one core; each relay and service is a thread,
on 24 others. The machine is an idle 32-vCPU AMD EPYC VM, on loopback. Steps last 400 ms, and the
search resolves 4%. Each round has a new seed and rotates the designs' order.

```sh
cd experiments/host-links && cargo build --release && ulimit -n 20000
for round in 1 2 3; do ./compare.sh $round 1000:7 1000:60; done
for round in 4 5 6; do ./compare.sh $round 3600:7 500:7; done
```

The target fleet has 4,000 services on 600 hosts. A gateway that shards hosts over 1, 4 or 8 workers
gives each 4,000, 1,000 or 500 services. A limit of 20,000 descriptors reduced the first to 3,600.

## Results

**At the highest rate with a p99 within 10 ms.** Single figures are medians. Packets and CPU are per
echo; packets are the links', in both directions, with pure ACKs.

| services, per host | design | links | k messages/s | ratio | frames per write | packets | CPU µs: gateway + hosts |
|---|---|---|---|---|---|---|---|
| 3,600, 7 | Direct | 3,600 | 32, 29, 30 | | 1.00 | 2.9 | 33 + 36 = 69 |
| | Terminating | 515 | 30, 29, 28 | 1.0 | 1.03 | 2.5 | 35 + 81 = 116 |
| | Passthrough | 515 | 30, 31, 32 | 1.0 | 1.06 | 2.4 | 32 + 83 = 115 |
| 1,000, 7 | Direct | 1,000 | 28, 29, 23 | | 1.02 | 2.7 | 36 + 36 = 72 |
| | Terminating | 143 | 32, 37, 30 | 1.1 | 1.25 | 1.8 | 31 + 77 = 108 |
| | Passthrough | 143 | 23, 28, 37 | 1.0 | 1.07 | 2.1 | 35 + 85 = 120 |
| 500, 7 | Direct | 500 | 32, 28, 29 | | 1.01 | 2.5 | 34 + 36 = 70 |
| | Terminating | 72 | 43, 45, 43 | 1.5 | 2.19 | 1.2 | 23 + 56 = 79 |
| | Passthrough | 72 | 38, 45, 32 | 1.3 | 1.61 | 1.5 | 26 + 65 = 91 |
| 1,000, 60 | Direct | 1,000 | 30, 29, 28 | | 1.01 | 2.7 | 34 + 33 = 67 |
| | Terminating | 17 | 57, 51, 43 | 1.8 | 4.08 | 0.9 | 19 + 54 = 73 |
| | Passthrough | 17 | 57, 49, 53 | 1.8 | 6.32 | 0.7 | 19 + 55 = 74 |

Rounds 1 to 3 also ran 3,600 services, but a timeout cut off the last design of each. The others gave
25 and 26 (direct), 28 and 29 (terminating), 31 and 29 (passthrough).

**At 20,000 messages a second.** No run exceeded 1.15 frames per write.

| services, per host | design | p50, ms | p99, ms | CPU µs: gateway + hosts |
|---|---|---|---|---|
| 3,600, 7 | Direct | 0.24 | 1.0, 26.4, 1.0 | 41 + 47 = 88 |
| | Terminating | 1.89 | 5.4, 13.2, 4.8 | 49 + 93 = 142 |
| | Passthrough | 0.31 | 1.1, 0.8, 0.9 | 41 + 92 = 133 |
| 1,000, 7 | Direct | 0.52 | 1.8, 4.0, 1.6 | 47 + 40 = 87 |
| | Terminating | 0.30 | 1.1, 0.9, 0.8 | 40 + 89 = 129 |
| | Passthrough | 0.35 | 5.9, 1.8, 1.6 | 43 + 89 = 132 |
| 500, 7 | Direct | 0.59 | 3.4, 1.0, 15.1 | 45 + 39 = 84 |
| | Terminating | 0.40 | 5.5, 2.7, 3.0 | 43 + 85 = 128 |
| | Passthrough | 0.38 | 1.2, 1.0, 3.1 | 44 + 85 = 129 |
| 1,000, 60 | Direct | 0.25 | 2.0, 14.4, 1.1 | 42 + 40 = 82 |
| | Terminating | 0.49 | 1.4, 1.0, 2.2 | 46 + 86 = 132 |
| | Passthrough | 0.36 | 1.0, 0.8, 1.1 | 44 + 80 = 124 |

## Wrong guesses

- **"A relay ends the authentication of each instance."** Passthrough keeps it, and its capacity
  overlaps that of the terminating relay at every size.
- **"The relay spends the send that the gateway saves."** It spends more: about 45 µs per echo at
  partial load, where the gateway saves next to nothing, and about 20 µs to save 15 at best.
- **"Seven times fewer links means shared writes."** Only frames of one turn share a write, so what
  counts is the number of links per worker: no gain at 515, little at 143, a clear one at 72.

## Limits of the measurement

- The prototype's direct design reaches 29,000 messages a second, and the product reached 52,000 in
  its own benchmark, in another run. The gap is not explained, so compare only within these tables.
  `experiments/socket-roofline` gave its usual 8 to 12 µs here, so the machine was not slower. Three
  busy host cores instead of 24 mostly idle ones gave 34, 31 and 20, so idle cores are not the cause.
- On loopback a sender pays for the receiver's TCP processing. In a profile on a shared machine the
  receive path took 44% of the direct gateway's time, and waking receivers alone 24%. No network card
  was measured.
- There are no replay logs, credit or moves. The costs below come from reasoning, not measurement.

## Costs elsewhere

| | direct | with a relay |
|---|---|---|
| Agent restart | Disturbs no instance. | The relay must be a separate daemon. Its crash or upgrade stalls every service of the host until the tunnels resume. |
| Head-of-line blocking | A lost packet or a bulk transfer delays one service. | It delays the host's services and their handover messages. Each service needs credit on the host link, or a paused one blocks it or fills the relay's memory. |
| Move | The service stays on its worker. | The new host belongs to another worker in 7 of 8 moves with eight workers. Clients must change workers, or frames cross threads. A link from each worker to each host avoids that, but is the row with no gain. |
| Identity (P1) | The gateway authenticates the instance. | Passthrough: the same, but channel headers are readable and unauthenticated. Terminating: P1 depends on the relay's routing table, and the relay sees all plaintext. |
| Addresses | Each service has its own, which changes. | A host's services share the relay's. |
| Sockets per gateway | 4,000 | 600. Terminating also saves the TLS handshake of each move. |

## Decision

Links stay per service. In the target fleet a relay gives an eight-worker gateway 1.3 to 1.5 times
the sparse capacity, and little or nothing with four workers or fewer. Total CPU per message rose in
every case: by 9 to 68% at capacity, and by about half at partial load. Smaller gateway groups reduce
links with no relay: five groups leave each of eight workers 100 links, which gave the product 1.7 times.

A link per host wins when all of these hold: a worker serves about 70 hosts or fewer, with many
hundreds of sparse services on them; gateways run near saturation; gateway cores or packets are
scarce while host cores are spare; and the gateway group cannot be divided. At 60 services a host it
gives 1.8 times the capacity and a quarter to a third of the link packets, for 10% more total CPU.
The form to build then is passthrough, because it keeps P1.
