# Flows of plain UDP

## Problem

DDNet, Teeworlds, OpenArena and Minetest speak only UDP, and Splice refused that scheme. The tunnel already carried QUIC's datagrams
through moves. What UDP lacks is everything around them: no handshake proves an address, nothing closes a connection, and no connection ID names a worker.

## A flow belongs to its service until it is silent

A finished match's players keep sending, and must not reach the next match on the port. The first idea was a tombstone for the flows of a
URL that changes its owner. It misses a stale gateway. There the old instance is gone long before the map says so, and the flow has ended by
a tunnel timeout or a refusal, with no tombstone. So the rule has no special case: an entry keeps its service id however its stream ended,
and a datagram reopens it only if the address still routes to that id.

The same reasoning keeps a socket open after its last URL. With a closed socket, a client that sends throughout would seem silent, and its entry
would expire. The end-to-end test leaves the port without an owner for longer than the idle timeout, and upgrades the gateway in between.

## One worker for each port

| option | result |
|---|---|
| `SO_REUSEPORT` with a socket for each worker | 500 ports on 32 workers need 16,000 descriptors. An upgrade to another worker count rehashes the flows, but a tunnel cannot be split. |
| A worker for each bound address | A wildcard socket that replaces a specific one would move flows between workers. |
| **A worker for each port number** | Neither problem. A service is one event loop, so one core for its port suffices. Many IPs on one port share that core. |

Only the last was built. Flows get a tunnel for each port, so an upgrade can give each tunnel to its port's new worker. That also keeps a UDP flood out of the TCP clients' log,
and raises only these tunnels to wire version 3. `Protocol::is_multiplexed` had stood for a UDP port, for datagrams, and for staying behind in an upgrade. Flows have only the first two.

## Forged sources

Without parsing the game's protocol, the only evidence of a return path is a datagram after a reply, as in conntrack. A forger can imitate it, so it only
orders evictions and bounds one-packet reflection. Memory is bounded without it: by a rate for each service, and by the share rule that TCP sources have.
A source's rate counts only its unconfirmed flows, or a carrier's NAT would hit it. The benchmark did: 5,000 clients of one IP that each sent once lost their
first datagram, so `bench peers` raises that limit.

One million forged sources at 73,000 a second, with the defaults and a release build:

| figure | value |
|---|---|
| Flows opened, evicted and refused | 47,374, 30,989 and 952,627 |
| Anonymous memory of the gateway | 2.7 to 19.0 MB |
| The same of the instance | 2.5 to 11.6 MB |
| An established player's 1,000 requests | All answered, p99 12 ms, at a load average above 100 on 32 cores |

## Cost

`splice bench peers --udp`, at fixed rates and a load average of 50 to 190 on 32 cores. That load spoils latencies and the capacity search, so these are only indications.
nginx's backend leg is plain UDP, and Splice's is TLS.

| case | Splice, µs of CPU a datagram | nginx | ratio of the medians |
|---|---|---|---|
| `fleet_game_affinity`, 60,000 a second | 8.0, 7.6, 6.8 | 16.2, 16.1, 14.5 | 2.1 |
| `fleet_game_spread`, 40,000 a second | 12.6, 9.9 | 17.6, 16.0 | 1.5 |

nginx did not sustain the first rate in two of three runs. In a profile of the first case, 71% of the gateway's time is in the kernel.
With `spread`, a port has 12 clients, so a system call or a link's packet rarely has a second datagram to share its cost.

An idle flow first took 960 bytes among 9,000. Storing its path once, in the entry and not also in the hash map, gave 833. The fixed costs make that 908 among
4,000 and 1,038 among 2,000, so each further flow takes about 775. nginx takes 14,242, with its socket.
`udp-matches` moved 100 matches under 3 million datagrams, and lost none.

## What the tests found

- A gateway reports no release for a moment after each upgrade. Control took that for 0.4.0 and refused a valid URL. It now has the caller retry.
- The shared receive batch split each slot into chunks, which yields nothing for an empty datagram. QUIC never noticed. Reading the code found this one.

## Capacity on an idle machine

The CPU time for each datagram at a fixed rate suggested 2.1 times nginx with affinity, and 1.5 without. A search for each proxy's
highest rate gave less: 1.38 (1.14 to 1.54) and 0.96 (0.81 to 2.09), in six runs. The 2.09 is a run in which the machine's
host took CPU time from nginx's turn. At its highest rate nginx needs 9 to 12 µs for a datagram, against 16 to 20 at the fixed
rate, so the fixed rate had flattered Splice. Without affinity, a datagram costs 0.81 link packets against 0.27. Nothing has been tuned yet.
