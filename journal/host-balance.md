# Placing services by load

## Problem

Release 0.1.0 chose the host with the fewest services. On 104 machines, hosts' packet rates differed by 2.7 times,
because a game sends many times the packets of a chat service.

The figures come from `placement.rs` in the tests of `splice-map`: 140 services on 20 hosts, of which one in 12 has five
times the packets and one in 11 five times the CPU time. Each is the busiest host over the mean, by the worse of the two.

## Targets

| design | after each of five full reshuffles |
|---|---|
| Fewest services | 2.15, 2.09, 2.08, 2.02, 2.25 |
| Least weight, from CPU time and packets | 1.77, 1.52, 1.56, 1.64, 1.55 |
| The same, with room kept for heavy services that are still queued | 1.47, 1.27, 1.55, 1.37, 1.59 |

Weights alone gained less than expected. Light services fill the hosts evenly, and then a heavy one lands on top.
Moving the heaviest first is the textbook answer, but it would put all the largest freezes into the same moment. So
each plan reserves a host for the heavy services, and keeps the order. One weight mixes two resources, which probably
accounts for much of the rest.

Packets are counted by gateways, from their link reads and writes. A host's interface counters cannot be divided among
its services, and agents on one machine share them.

## Rebalancing

Services are placed before they have clients, so placement cannot be enough. But a move can lose a service if its target
dies after the release, and an imbalance among idle hosts harms nobody. Rebalancing therefore needs a load above a floor,
a minute of imbalance and a quiet cluster. It shares its algorithm with [gateway affinity](gateway-affinity.md): every move
must lower the sum of the squared loads, so constant loads allow no cycle.

It took the model from 1.84 to 1.24 with 12 moves. The expectation that it would then stop was wrong: the model's loads
drift by 10%, which is as wide as the hysteresis. It made 16 more moves in the next two cycles of the drift, reached 1.19,
and made none in two further cycles.

## Departures

An operation's moves were in random order, so some machines sent several checkpoints at once while others sent none. The
pacing now interleaves machines. With six departures from each of ten machines in 3 s, those of one machine are at least
400 ms apart. The effect on stalls has not been measured on real machines.
