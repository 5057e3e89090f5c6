# Choosing a service's gateways

## Problem

With 40 gateways and 500 connections a service, a link carries 12.5 connections, and nearly every message is a
packet of its own. Four gateways for each service make links ten times as dense. But clients that spread over all
gateways balance them for free, and clients that are steered do not. Connections last minutes, and a change of
a set moves none of them, so an error is slow to repair.

The figures come from a model, `client_model.rs` in the tests of `splice-map`, which drives the real map and
scheduler. Sizes follow Zipf's law with exponent 0.8, one service in 15 is a game with 30 messages a second for each
connection, sessions last 600 s, and clients cache endpoints for 5 s, or for 1 s in the short ramp. "Busiest" is the
worse of connections and messages, over the mean. The target is 1.25.

## What is stored

| option | result |
|---|---|
| Rendezvous hashing alone | Stores nothing, and knows no load. Kept for substitutes. |
| A stored set, rewritten when a gateway is lost | 400 rewrites for each crash, and a rolling restart would leave the last gateway with no services. |
| A stored set, with substitutes computed when it is read | Chosen. A crash commits one flag, and the gateway gets its services back when it returns. |

The set is chosen in the commit that creates the service, so a match needs no second commit. Each member is the
least loaded of eight random gateways. The least loaded of all would give every new service the same four
gateways after four were added, which defeats shuffle sharding.

## Following the load

| design | 4,000 services, 40 gateways, 60 s ramp | then one service gains 200,000 clients in 60 s | 200 services, 16 gateways, 20 s ramp |
|---|---|---|---|
| Equal numbers of services | 1.39 to 1.50 | | 1.31 to 2.61 |
| One forecast for all services | 1.07 (one seed) | 1.43 (one seed) | 1.05 to 1.11 |
| Separate forecasts for steady and growing services | 1.07 | 1.18, 1.19, 1.20 and 1.26 | 1.03 to 1.09 |

Balancing the measured load directly was rejected without a trial: the load does not respond for minutes, so the
controller would remove every service from a busy gateway. It balances a forecast instead, in which three quarters
of each service's connections follow its current set. A service with few recent arrivals counts for less, because
changing its set achieves little.

That failed in the surge. The first guess was that the service had outgrown every gateway, and had none left to
exchange. The rule for that case changed nothing: the service had 14. The trace showed the cause. The forecast
treated ten minutes of turnover in steady services as equal to seconds of growth, so it "fixed" the busy gateway
by moving steady services away, and left the surge on it. Growing services are now balanced by themselves, against
the present load of the rest. The 1.26 is a miss: that service was a game, whose surge was of the order of the whole fleet's
messages.

The cost is 4.02 links a service after the ramp, and 4.15 after the surge and a crash, in which the busiest stayed
at 1.17 to 1.22. At 200 services:

- Steady traffic changed one set in 15 minutes, across three elections.
- A restarted gateway was back above 0.8 of the mean after 25 minutes, and no gateway exceeded 1.14 meanwhile.
- Clients that always dial the first endpoint gave 1.08, because the list is ordered by measured load.

## On a running cluster

Debug build on a loaded machine, with 12 gateways, 40 services and 20,000 connections of production traffic. The modes
alternated, with three seeds. Three of the six runs were invalid, so only the ratios are given.

| steering | busiest in connections | busiest in CPU time | link packets a message |
|---|---|---|---|
| spread | 1.00, 1.00, 1.00 | 1.03, 1.04, 1.08 | 1.07, 1.11, 1.10 |
| affinity | 1.03, 1.03, 1.05 | 1.06, 1.07, 1.12 | 0.98, 0.84, 0.81 |

This shape shows the balance, but little of the gain: with three services a gateway, many sets are wide. CPU time a
message did not fall in these runs.

## Cost to the leader

A round visits every service while it holds the map's read lock. In a release build at a load average of 100 it took
8 ms for 4,000 services, and up to 25 ms while it changed many sets. It runs every 0.8 s. At 60,000 services it took
125 to 220 ms, every 12 s. A round that yields between services is the next step for maps of that size.
