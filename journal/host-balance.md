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

Those 16 moves gained almost nothing, and with other phases of the drift they had not ended after four cycles. There were
two causes. One timer served all hosts, and any host above 1.125 gave up services once it expired: peaks of 10 s that
rotated over six equal hosts moved 11 of 36 services. And a move had to gain only 0.05, which is less than the drift.

| design | moves in four cycles, for four phases of the drift | final imbalance |
|---|---|---|
| One timer, gain 0.05 | 28, 28, 34, 27 | 1.19 to 1.25 |
| A timer for each host, gain 0.05 | 25 (one phase) | 1.22 |
| A timer for each host, gain 0.125 | 14, 15, 17, 12 | 1.19 to 1.24 |
| A timer for each host, gain 0.2 | 11, 13, 13, 11 | 1.20 to 1.24 |
| A timer for each host, gain 0.25 | 11, 11, 12, 11 | 1.20 to 1.25, and 1.27 with constant loads |
| Gain 0.2, and targets may give up services in the same plan (chosen) | 11, 13, 13, 12 | 1.20 to 1.24 |

Without the last change, a heavy service could take its target to 1.27, and that needed a second operation. The first guess was
that a source without a useful move had to be tried again after other moves; that changed nothing.
Continuing down to the mean, for a wider hysteresis, changed the count by at most one move. Up to three moves still follow
the first operation, off hosts that the drift later keeps beyond the tolerance for the whole delay. With constant loads none does.

## Losses

An operation halts at its third lost service, but rebalancing started another one a minute later, and one with a single move
never halted. A program that crashes after it restores its state would have lost one service after another, on nobody's
request. The first loss now halts rebalancing, in the replicated state. A pause of fixed length would only repeat the loss,
so the halt lasts until a reshuffle or rollout shows that moves work. The cost is that an unrelated crash halts it too.

## Departures

An operation's moves were in random order, so some machines sent several checkpoints at once while others sent none. The
pacing now interleaves machines. With six departures from each of ten machines in 3 s, those of one machine are at least
400 ms apart. The effect on stalls has not been measured on real machines.
