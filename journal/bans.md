# Bans, and limits for each client prefix

**Problem.** An operator could not keep an address away, short of a firewall rule on each of 40 gateways. Behind a balancer even that
failed, because only the PROXY header names the client. A ban had to hold on every gateway within a second, and 100,000 of them
could not slow an accept.

## Getting bans to the gateways

| option | result |
|---|---|
| A list in each gateway's configuration, reloaded | An operator must reach every machine, and a new gateway starts without it. |
| A field of `GatewayGroup` | That document is sent whole at each change: about 3 MB to each gateway for one more ban. |
| Keys in the map, with a change log of their own | Chosen. A delta has only the changed keys. The upgrade's transfer already carries the view, so bans hold through an upgrade without control. |

**Expiry** is a command that the scheduler proposes. Letting each gateway compare its own clock would end bans without a quorum,
but a gateway with a fast clock would admit the abuser early, and the map follows steps of the leader's clock only for its own timers.
The command visits every ban, so it runs at most twice a second.

## The lookup

There is one hash set for each prefix length in use. A trie bounds the worst case at fewer memory accesses, but needs a dependency, and real lists have
few lengths. The measurement uses 17. The keys come from operators, so the hash is not keyed.

A new ban must also find the clients that are connected. Each worker visits its clients once and checks them against the added bans alone,
which is usually one hash each. An index of clients by address would cost every connection memory to speed up a rare event.

A client is checked at its accept, for bans from every service, and again when it gets its stream. The second check covers bans
from one service, each request of a reused HTTP connection, and a ban that arrives during a handshake. A QUIC client is checked again when it migrates.

The first design missed the clients of a gateway evacuation. A batch in transit is in no worker, so a ban that was added then never reset it.
A worker now also checks each client that it imports.

## Limits

A prefix's rate is the generic cell rate algorithm, which UDP flows use too. A refused attempt costs nothing, so a client that retries
quickly is not locked out for good.

QUIC charges a connection at its first packet, whose source can be forged. Three options:

| option | result |
|---|---|
| Charge at the first packet | Anyone can use up a victim's limit. |
| Always send a Retry when a limit is set | Every client pays a round trip. |
| Send a Retry once the prefix has used half of a limit | Chosen. Forged packets leave half, and ordinary clients pay nothing. |

The limits are off by default. Any default refuses someone whom 0.4.0 served, such as a carrier's NAT or a load test.

## Results

With 100,000 bans of 17 lengths, a connection cost the gateway 236 µs of CPU time, as it did without bans (medians of 18 alternating rounds
on an idle machine; 215 to 357 µs). Adding them took 0.24 s. One more ban reset its client 11 to 20 ms after the command started.
