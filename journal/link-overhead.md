# Link packets that carry no message

## Problem

[The study of link designs](link-designs.md) counted 2.85 link packets for each message at 0.11 messages a
second per connection, against 1.82 for a prototype without pings and tunnel acknowledgements. At
production rates those two are rare, and lone TCP ACKs are the overhead. In a fifth of `production.toml`
with affinity, the gateways' sockets counted 51% data from instances, 25% data to them, 21% ACKs from
gateways and 3% ACKs from instances.

## Tunnel acknowledgements

A gateway acknowledged 1 s after input. That frees no memory that matters, because 32 KiB are
acknowledged at once, and a sender that is short of log space pings. Its real job is to stop the instance
from closing a link whose traffic flows one way. So the deadline is now half the link timeout after the
gateway's last write, which is 3 s. That was already the longest silence: input just before a ping was due.

The fixed second also hid a fault: with `timeouts.link_ms` below it, nothing kept such a link open.

Instances still acknowledge after 1 s, because log space is scarce on a gateway. So do gateways for frames
without payload, because a finishing service waits for those.

## TCP ACKs

The study had found that a longer ACK delay saves nothing. The kernel's `tcp_cleanup_rbuf` explains it:
a read that empties the queue sends an ACK for a small segment, whatever the timer says. Only a socket in
"ping-pong" mode waits for a second segment, and the timer's expiry ends that mode. The gateway now sets
the mode before each link read (`TCP_QUICKACK` off), and the timer is 20 ms instead of 5.

Link packets for each message, from `bench peers --rate`, in three alternating runs on a loaded machine:

| case | before | after | mostly from |
|---|---|---|---|
| `fleet_chat_spread`, 790/s | 2.81, 2.83, 2.83 | 2.49, 2.51, 2.49 | Tunnel acknowledgements |
| `fleet_chat_spread`, 6,255/s | 1.83, 1.84, 1.84 | 1.68, 1.69, 1.68 | TCP ACKs |
| `fleet_chat_affinity`, 12,000/s | 0.71, 0.72, 0.71 | 0.62, 0.61, 0.59 | TCP ACKs |

The last column is reasoned from the rates. Alone, the TCP change took `production.toml` with affinity
from 0.525 to 0.497 (one run), since probes already keep many of its links in that mode. The gateway's
CPU time did not change beyond the noise.

**The price** is slower recovery from loss, probably because a sender with a window of one segment waits
for the timer. With 1% loss on the links of 2,000 connections in the lab, the stall p99 went from 40, 39
and 73 ms to 135, 42 and 85, against a goal of 250. The probes' p99 went from 16 to 19–24 ms. Without loss
the tails were equal, and so were the gateways' counts of needless loss probes.

## Not built

| option | why not |
|---|---|
| Liveness for each host instead of each link | It would not notice one hung instance, and the fence policy needs each gateway's own evidence. |
| A longer ping interval | It slows the detection of a dead link by as much. Pings therefore remain: about 0.5 of the 2.5 packets above. Affinity removes nine links in ten. |
| Unanswered heartbeats from both ends | On paper, 1.7 packets a second for an idle link, against 1.5 for a ping, its answer and one ACK. |
| Reading with `MSG_PEEK`, so that no read empties the queue | It could save a further 7 to 14% of the packets. But a congestion window counts segments, and BBR's falls to four, so a sender could wait for the ACK timer. |
| Holding an instance's writes on a machine with free CPUs | The study's 2 ms turns cut packets, but added 3.5 ms of latency and no capacity. |

Spread chat alone cannot reach 1.25. At 6,255/s its links carry a segment every 90 ms, and TCP must acknowledge each well
within the 50 ms retransmission timeout.

The table above predates the gateway's io_uring path. With it, [`production.toml`](instance-cost.md#against-release-010)
has 0.93 packets a message with spread, which meets the target of 1.25, and 0.61 with affinity, which misses 0.5.
