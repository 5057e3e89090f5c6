# Which link redesign gains most at the fleet's shape

At the full fleet a link carries 12.5 connections, so nearly every message is a packet of its own. The prototypes in
[experiments/link-designs](../experiments/link-designs) try the ways to cut that cost, and its `measure.py` repeats the runs.
"The product" is release 0.1.0.

## Result

Service affinity. It gives the unmodified product 1.4 to 1.6 times the capacity per gateway core with TLS clients, and a half to a
quarter of the private packets. A datagram link gains about 15%, and 4 to 8% on top of affinity and io_uring, which is within the noise.
With QUIC clients affinity gains only 1.1 to 1.2 times in capacity: there the client path is the largest cost.

Thousands of messages a second on one gateway core, over veth. Each triple is echo / game / chat, as medians of three runs.
µs is the inverse of the rate. Packets are the private network's per message at that rate, in both directions, with ACKs.
Rows marked † are from batch 2, where HAProxy gave 27 / 30 and the TCP prototype 60 / 70. All runs are at the end.

| design | name below | k/s | µs | packets | over HAProxy 2.6 |
|---|---|---|---|---|---|
| HAProxy 2.6.12 | `haproxy2` | 27 / 31 / 23 | 37.6 / 32.6 / 42.9 | 1.50 / 1.00 / 1.99 | 1.0 / 1.0 / 1.0 |
| HAProxy 3.2.26 | `haproxy3` | 22 / 28 / 20 | 45.3 / 35.5 / 50.4 | 1.50 / 1.00 / 1.99 | 0.8 / 0.9 / 0.9 |
| nginx 1.22.1 | `nginx` | 30 / 38 / 26 | 32.8 / 26.5 / 37.9 | 1.50 / 1.00 / 1.99 | 1.1 / 1.2 / 1.1 |
| Product | `product` | 46 / 56 / 40 | 21.8 / 17.7 / 25.0 | 1.30 / 0.90 / 1.64 | 1.7 / 1.8 / 1.7 |
| Product, affinity | `product_affinity` | 69 / 89 / 61 | 14.6 / 11.2 / 16.4 | 0.61 / 0.22 / 0.47 | 2.6 / 2.9 / 2.6 |
| Prototype, TCP links | `tcp` | 57 / 79 / 51 | 17.6 / 12.6 / 19.4 | 1.29 / 1.14 / 1.67 | 2.1 / 2.6 / 2.2 |
| Datagram links | `udp` | 67 / 90 / 59 | 14.9 / 11.1 / 17.0 | 1.07 / 0.89 / 1.11 | 2.5 / 2.9 / 2.5 |
| io_uring | `tcp_uring` | 65 / 94 / 55 | 15.4 / 10.7 / 18.3 | 1.27 / 1.19 / 1.65 | 2.4 / 3.1 / 2.3 |
| Datagram links, io_uring | `udp_uring` | 66 / 93 / 61 | 15.0 / 10.8 / 16.5 | 1.09 / 0.89 / 1.11 | 2.5 / 3.0 / 2.6 |
| Affinity | `tcp_affinity` | 80 / 103 / 69 | 12.5 / 9.7 / 14.5 | 0.85 / 0.54 / 0.58 | 3.0 / 3.4 / 3.0 |
| AF_XDP links, io_uring | `xdp_uring` | 86 / 112 / 87 | 11.6 / 8.9 / 11.5 | 1.03 / 0.91 / 1.05 | 3.3 / 3.7 / 3.7 |
| Affinity, io_uring † | `tcp_uring_affinity` | 94 / 91 | 10.6 / 10.9 | 0.66 / 0.57 | 3.5 / 3.1 |
| That, datagram links † | `udp_uring_affinity` | 98 / 99 | 10.2 / 10.1 | 0.64 / 0.45 | 3.7 / 3.3 |
| Affinity, io_uring, 2 ms turns | `tcp_uring_affinity_paced` | 75 / 103 / 71 | 13.4 / 9.7 / 14.1 | 0.50 / 0.18 / 0.41 | 2.8 / 3.4 / 3.1 |
| That, datagram links | `udp_uring_affinity_paced` | 71 / 118 / 73 | 14.1 / 8.5 / 13.7 | 0.52 / 0.15 / 0.30 | 2.7 / 3.8 / 3.1 |
| Product, QUIC clients | `product_quic` | 27 / 40 / 23 | 36.8 / 24.9 / 42.8 | 1.39 / 0.88 / 1.73 | 1.0 / 1.3 / 1.0 |
| That, affinity † | `product_quic_affinity` | 32 / 43 | 30.9 / 23.2 | 0.74 / 0.23 | 1.2 / 1.4 |
| QUIC roofline, TCP links | `tcp_udpclient` | 74 / 93 / 54 | 13.5 / 10.8 / 18.6 | 1.23 / 1.17 / 1.66 | 2.8 / 3.0 / 2.3 |
| That, affinity † | `tcp_udpclient_affinity` | 109 / 118 | 9.2 / 8.5 | 0.70 / 0.50 | 4.1 / 3.9 |
| That, AF_XDP for clients † | `tcp_xdpclient_affinity` | 310 / 236 | 3.2 / 4.2 | 0.34 / 0.48 | 11.6 / 7.9 |
| QUIC roofline, AF_XDP on both legs | `xdp_xdpclient` | 241 / 276 / 218 | 4.1 / 3.6 / 4.6 | 0.95 / 0.90 / 0.95 | 9.1 / 9.0 / 9.4 |

The QUIC rows are compared with HAProxy's TLS over TCP, for scale only.

## Roofline

- **TLS clients:** with link costs nearly removed, 10 µs for echo, 8.5 for game and 14 for chat. That is 3.1 to 3.8 times
  HAProxy. The rest is the client leg, which no link design changes.
- **QUIC clients:** a minimal sealed UDP transport with QUIC's acknowledgement policy carries 2.3 to 2.7 times the product's
  rate. In profiles at partial load, user space is 40 to 46% of the product's QUIC path, 25% of its TLS path and 14% of the TCP prototype.
- **AF_XDP:** 3 to 5 µs. This is optimistic: the receive copy ran on another core, and there is no driver.

## Other findings

1. **Tunnel control traffic is 36% of the link packets at the full-size run's rate.** At 0.11 messages a second per connection the
   product sent 2.83, 2.86 and 2.86 packets per message. The TCP prototype, which has no `Ping` or `Acknowledge`, sent 1.82. A nearly idle link
   costs about 1.65 packets a second (one run), or 6,600 for 4,000 links. The attribution is from that difference, not from a capture. With affinity the product sent 0.93.
2. **A datagram link cannot both omit ACKs and recover quickly.** At that rate it sent 1.80 packets with a 25 ms ACK delay, as TCP does.
   It reached 1.27 with a 1 s delay, with which a lost last packet would wait over a second. Loss was not injected.
3. **Turns of 2 ms** cut an affinity game link from 0.57 to 0.18 packets per message, for about 3.5 ms of median latency.
4. **One tick phase per instance**, instead of one per room, cut the product from 1.15 to 0.87 packets.
5. A delayed ACK of 28 ms on TCP links saved no packets. Turning off the product's pacers did not close the gap to the prototype.

## Recommendation

The targets for steps 2 to 5 are estimates. The prototypes have no credit, handover or congestion control of their own.

| step | target |
|---|---|
| 1. Service affinity, 4 gateways of 40 | 2.5 times HAProxy (measured 2.6 to 2.9, or 2.3 times nginx). At most 1 private packet per room message, 0.55 for games. |
| 2. Liveness per host, and no separate tunnel ACK for a small log | Up to a third fewer packets at sparse rates without affinity; less with it. |
| 3. A smaller TLS record and tunnel path, then io_uring | 3 times HAProxy. 3.5 is close to the roofline. |
| 4. A fast path for established QUIC connections | With affinity, 70 k/s for echo and 80 for games, from 27 and 40. |
| 5. Optional AF_XDP for QUIC clients, after step 4 | 150 k/s. |

Do not build the datagram link for CPU or packets.

Affinity was modelled by the population: 50 links of 125 connections instead of 500 of 12.5. Steering itself was not built or
measured. It has to happen before the gateway, by DNS, per-service addresses or ECMP sets, since forwarding between gateways would
add the packets again. Load skew, and the loss of a quarter of a service's clients with one gateway, are also unmeasured. Ten gateway
groups of four give the same link count today.

## Audit of `splice bench peers`

- **The configuration is fair**, by reading: equal ciphers, no logging, backend session reuse. In the hot cases only the peers'
  backends busy-poll (`backend/sockets.rs:58`), which favours the peers.
- **The version does not favour Splice.** conda-forge, bookworm-backports and trixie-backports have no HAProxy. Debian trixie has 3.0.11 and
  forky 3.2.26. The latter, with OpenSSL 3.6, carried 8 to 17% fewer messages than 2.6. conda-forge's nginx 1.31.1 is built without the stream TLS module.
- **The cases do not resemble the fleet.** Broadcast, game and hot echo use 5 services (`case.rs:64`), so a link has 800 connections
  instead of 12.5, and every room is on one gateway. The published 2.83 to 2.95 times the better peer is **1.5** at the fleet's shape.
- **Loopback understates sparse echo.** The published ratio is 1.19, against 1.5 over veth.

`bench peers --connections 2000 --step-ms 400`, three alternating runs:

| case | Splice | HAProxy 2.6.12 | HAProxy 3.2.26 |
|---|---|---|---|
| New connections a second | 4,456, 3,560, 2,399 | 480, 320, 240 | 560, 499, 400 |
| Bulk, Gbit/s | 6.55, 5.05, 5.68 | 4.12, 4.30, 3.14 | 3.51, 4.02, 3.15 |
| kB per idle connection | 8.4, 8.3, 8.3 | 62.9, 62.8, 62.8 | 67.3, 67.6, 67.2 |

## Method

- **Machine:** 12 vCPUs of a shared 32-vCPU AMD EPYC VM with Linux 7.3, with other work on the rest. The product is commit `de9a446`.
  Runs typically differ by 15% from their median, and by 36% at worst, so gains of 15% are indications only.
- **Shape:** one worker of an eight-worker gateway: 6,250 connections and 500 services of equal size. Messages have 128 bytes, and both ends check
  every byte. All but broadcasts have sequence numbers.
- **Network:** each design has its own client, gateway and host namespaces, joined by veth with CUBIC, a FIFO qdisc and no TSO. Threaded NAPI on
  two other cores polls every 300 µs towards the gateway and every 100 µs away from it. RPS runs IP and TCP input on the receiver's cores. So the
  gateway's core pays for its own sends, input and interrupts, and not for its peers'.
- **Traffic:** `echo` is Poisson. In `game` each player sends at 30 Hz, and each room of 10 ticks at 30 Hz with its own phase; the rate sets the number of
  active services. `game_sync` has one phase per service. `chat` has Poisson broadcasts to rooms of 10, and one post per ten deliveries. The members
  of a room on this gateway are binomial: 1.1 on average with 40 gateways, 2.6 with 4. Messages count in both directions.
- **Capacity:** an up-down search for the rate at which half of the 300 ms steps have a p99 within 10 ms. Designs alternate after every step. Each
  round starts new processes. Latency counts from the scheduled time; for games it is input plus tick.
- **Prototype:** a rustls handshake, then its own AES-128-GCM record layer. TCP links use the product's timers, and keep no log.
  Datagram links have one socket, `recvmmsg` and `sendmmsg`, a log, cumulative ACKs within 25 ms, gap reports and a 50 ms timeout. Their keys
  are fixed rather than exported, and they use no UDP GSO or GRO, since nearly every packet has another destination. io_uring uses multishot receives,
  provided buffers, fixed files, batched sends and `DEFER_TASKRUN`, for clients and TCP links. AF_XDP is in copy mode.
- **QUIC roofline:** the datagram transport as the client leg, acknowledging every second packet or after 25 ms. It has no header protection,
  frames, streams or congestion control.
- **Backends:** real SDK processes behind the product, and five busy-polling threads behind the others. That is part of the gap between product
  and prototype. On loopback it makes only the product pay for wakeups. Peers use TLS 1.3 on both legs; handshakes are not measured.

## All runs

`WORKLOAD@RATE` is a fixed rate. *Process µs* is from `schedstat`, which omits interrupts on an idle core. Single figures are medians.

### Batch 1, veth

`echo@20000`

| design | private packets, each run | public packets | process µs, each run | p50 ms |
|---|---|---|---|---|
| nginx | 1.50, 1.50, 1.50 | 1.50 | 27, 29, 28 | 1.0 |
| haproxy2 | 1.50, 1.40, 1.50 | 1.50 | 29, 38, 31 | 1.0 |
| product_quic | 1.45, 1.45, 1.44 | 1.50 | 29, 32, 33 | 2.4 |
| tcp_uring | 1.44, 1.44, 1.44 | 1.50 | 15, 16, 15 | 0.9 |
| product | 1.44, 1.44, 1.43 | 1.50 | 19, 19, 17 | 1.3 |
| tcp | 1.44, 1.44, 1.44 | 1.50 | 15, 14, 15 | 0.9 |
| tcp_udpclient | 1.44, 1.44, 1.44 | 1.48 | 17, 19, 19 | 0.9 |
| haproxy3 | 1.41, 1.39, 1.46 | 1.65 | 42, 40, 48 | 2.4 |
| udp_uring | 1.29, 1.30, 1.30 | 1.51 | 20, 17, 15 | 0.8 |
| xdp_uring | 1.30, 1.30, 1.29 | 1.50 | 15, 13, 12 | 0.8 |
| udp | 1.29, 1.29, 1.29 | 1.52 | 19, 18, 18 | 0.9 |
| xdp_xdpclient | 1.30, 1.29, 1.29 | 1.48 | 9, 10, 9 | 0.8 |
| udp_udpclient | 1.29, 1.29, 1.29 | 1.48 | 18, 19, 17 | 0.8 |
| tcp_affinity | 1.03, 1.04, 1.03 | 1.50 | 15, 12, 13 | 0.8 |
| product_affinity | 0.96, 0.94, 0.95 | 1.50 | 15, 13, 16 | 2.4 |
| tcp_uring_affinity_paced | 0.87, 0.88, 0.88 | 1.50 | 9, 9, 10 | 4.2 |
| udp_uring_affinity_paced | 0.82, 0.82, 0.81 | 1.51 | 8, 9, 9 | 4.1 |

`game@24000`

| design | private packets, each run | public packets | process µs, each run | p50 ms |
|---|---|---|---|---|
| tcp | 1.22, 1.23, 1.24 | 1.00 | 11, 13, 11 | 0.8 |
| tcp_uring | 1.22, 1.23, 1.22 | 1.00 | 12, 13, 11 | 0.8 |
| tcp_udpclient | 1.20, 1.17, 1.19 | 1.24 | 15, 16, 14 | 0.9 |
| product | 1.09, 1.14, 1.04 | 1.01 | 14, 16, 15 | 1.7 |
| product_quic | 1.07, 1.04, 1.09 | 1.28 | 25, 31, 26 | 2.9 |
| haproxy3 | 1.00, 1.02, 1.01 | 1.01 | 27, 33, 33 | 1.2 |
| haproxy2 | 1.00, 1.00, 1.00 | 1.00 | 26, 32, 27 | 1.1 |
| nginx | 1.00, 1.00, 1.00 | 1.00 | 21, 31, 28 | 1.1 |
| xdp_uring | 0.93, 0.94, 0.92 | 1.00 | 11, 12, 11 | 0.9 |
| udp_uring | 0.93, 0.93, 0.93 | 1.00 | 13, 15, 14 | 0.8 |
| udp | 0.92, 0.91, 0.93 | 1.00 | 12, 14, 15 | 0.9 |
| udp_udpclient | 0.92, 0.92, 0.93 | 1.24 | 13, 15, 13 | 0.9 |
| xdp_xdpclient | 0.92, 0.92, 0.93 | 1.24 | 7, 8, 6 | 0.8 |
| tcp_affinity | 0.59, 0.60, 0.61 | 1.00 | 11, 11, 10 | 0.9 |
| product_affinity | 0.48, 0.28, 0.45 | 1.01 | 12, 11, 12 | 1.4 |
| tcp_uring_affinity_paced | 0.18, 0.18, 0.19 | 1.02 | 7, 6, 6 | 4.3 |
| udp_uring_affinity_paced | 0.16, 0.15, 0.15 | 1.01 | 6, 6, 7 | 4.1 |

`chat@6250`

| design | private packets, each run | public packets | process µs, each run | p50 ms |
|---|---|---|---|---|
| haproxy3 | 1.99, 2.00, 2.00 | 2.00 | 48, 46, 47 | 0.5 |
| nginx | 2.00, 2.00, 2.00 | 2.00 | 41, 39, 40 | 0.5 |
| haproxy2 | 2.00, 1.99, 1.99 | 1.99 | 40, 38, 44 | 0.5 |
| product_quic | 1.84, 1.84, 1.84 | 1.99 | 58, 49, 55 | 2.2 |
| product | 1.84, 1.83, 1.84 | 2.00 | 27, 27, 29 | 1.1 |
| tcp | 1.82, 1.82, 1.81 | 2.00 | 22, 18, 22 | 0.5 |
| tcp_uring | 1.82, 1.79, 1.82 | 2.00 | 23, 17, 21 | 0.4 |
| tcp_udpclient | 1.81, 1.81, 1.81 | 1.98 | 34, 28, 36 | 0.4 |
| udp | 1.61, 1.62, 1.63 | 2.00 | 28, 24, 31 | 0.4 |
| udp_uring | 1.60, 1.62, 1.62 | 2.00 | 28, 25, 29 | 0.4 |
| udp_udpclient | 1.60, 1.61, 1.61 | 1.97 | 37, 32, 35 | 0.4 |
| xdp_xdpclient | 1.60, 1.62, 1.60 | 1.98 | 22, 19, 20 | 0.4 |
| xdp_uring | 1.61, 1.59, 1.60 | 1.99 | 21, 22, 25 | 0.4 |
| tcp_affinity | 0.81, 0.82, 0.81 | 2.00 | 15, 16, 16 | 0.4 |
| product_affinity | 0.78, 0.78, 0.78 | 2.00 | 22, 16, 21 | 1.1 |
| tcp_uring_affinity_paced | 0.77, 0.77, 0.77 | 1.99 | 12, 10, 13 | 2.5 |
| udp_uring_affinity_paced | 0.57, 0.58, 0.56 | 2.00 | 13, 11, 15 | 2.6 |

`echo`

| design | k messages/s, each run | µs (1/median) | process µs | private packets | public packets | p50 ms |
|---|---|---|---|---|---|---|
| haproxy3 | 27, 22, 22 | 45.3 | 33.7 | 1.50 | 1.56 | 1.0 |
| haproxy2 | 32, 23, 27 | 37.6 | 29.4 | 1.50 | 1.54 | 1.1 |
| product_quic | 27, 25, 27 | 36.8 | 27.4 | 1.39 | 1.48 | 5.2 |
| nginx | 33, 30, 28 | 32.8 | 26.4 | 1.50 | 1.55 | 1.2 |
| product | 44, 46, 46 | 21.8 | 17.5 | 1.30 | 1.49 | 4.9 |
| tcp | 59, 57, 57 | 17.6 | 12.5 | 1.29 | 1.49 | 1.2 |
| tcp_uring | 72, 59, 65 | 15.4 | 12.2 | 1.27 | 1.49 | 1.5 |
| udp_uring | 66, 75, 61 | 15.0 | 11.4 | 1.09 | 1.49 | 1.3 |
| udp | 65, 67, 74 | 14.9 | 13.3 | 1.07 | 1.49 | 1.5 |
| product_affinity | 69, 44, 69 | 14.6 | 10.8 | 0.61 | 1.48 | 4.8 |
| udp_uring_affinity_paced | 80, 71, 69 | 14.1 | 7.9 | 0.52 | 1.48 | 4.9 |
| tcp_udpclient | 74, 61, 80 | 13.5 | 11.7 | 1.23 | 1.43 | 1.8 |
| tcp_uring_affinity_paced | 82, 60, 75 | 13.4 | 8.1 | 0.50 | 1.48 | 5.3 |
| udp_udpclient | 81, 65, 80 | 12.6 | 11.4 | 1.05 | 1.43 | 1.5 |
| tcp_affinity | 94, 79, 80 | 12.5 | 11.5 | 0.85 | 1.47 | 1.5 |
| xdp_uring | 87, 86, 74 | 11.6 | 8.4 | 1.03 | 1.48 | 1.4 |
| xdp_xdpclient | 266, 235, 241 | 4.1 | 3.6 | 0.95 | 1.30 | 1.5 |

`game`

| design | k messages/s, each run | µs (1/median) | process µs | private packets | public packets | p50 ms |
|---|---|---|---|---|---|---|
| haproxy3 | 28, 29, 27 | 35.5 | 27.9 | 1.00 | 1.00 | 1.1 |
| haproxy2 | 37, 31, 23 | 32.6 | 24.6 | 1.00 | 1.00 | 1.1 |
| nginx | 38, 39, 31 | 26.5 | 22.0 | 1.00 | 1.00 | 1.1 |
| product_quic | 40, 44, 39 | 24.9 | 21.8 | 0.88 | 1.27 | 5.1 |
| product | 56, 58, 51 | 17.7 | 11.8 | 0.90 | 1.01 | 5.5 |
| tcp | 79, 83, 75 | 12.6 | 10.9 | 1.14 | 1.01 | 1.9 |
| product_affinity | 92, 89, 66 | 11.2 | 8.8 | 0.22 | 1.01 | 4.6 |
| udp | 90, 91, 74 | 11.1 | 11.6 | 0.89 | 1.01 | 1.9 |
| udp_uring | 94, 93, 83 | 10.8 | 9.4 | 0.89 | 1.01 | 1.8 |
| tcp_udpclient | 93, 89, 94 | 10.8 | 9.8 | 1.17 | 1.23 | 1.3 |
| tcp_uring | 94, 101, 82 | 10.7 | 8.7 | 1.19 | 1.00 | 1.6 |
| udp_udpclient | 101, 100, 90 | 10.0 | 9.2 | 0.89 | 1.23 | 1.9 |
| tcp_uring_affinity_paced | 96, 103, 115 | 9.7 | 5.8 | 0.18 | 1.01 | 5.1 |
| tcp_affinity | 103, 112, 98 | 9.7 | 8.7 | 0.54 | 1.00 | 1.5 |
| xdp_uring | 112, 127, 103 | 8.9 | 7.1 | 0.91 | 1.00 | 1.3 |
| udp_uring_affinity_paced | 104, 127, 118 | 8.5 | 6.3 | 0.15 | 1.01 | 5.3 |
| xdp_xdpclient | 276, 289, 226 | 3.6 | 3.4 | 0.90 | 1.23 | 1.6 |

`chat`

| design | k messages/s, each run | µs (1/median) | process µs | private packets | public packets | p50 ms |
|---|---|---|---|---|---|---|
| haproxy3 | 22, 20, 18 | 50.4 | 35.7 | 1.99 | 1.99 | 0.6 |
| haproxy2 | 28, 21, 23 | 42.9 | 35.9 | 1.99 | 1.98 | 0.8 |
| product_quic | 24, 23, 22 | 42.8 | 37.0 | 1.73 | 1.91 | 3.2 |
| nginx | 27, 26, 25 | 37.9 | 34.2 | 1.99 | 1.99 | 0.9 |
| product | 40, 38, 42 | 25.0 | 21.7 | 1.64 | 1.98 | 2.8 |
| tcp | 51, 60, 47 | 19.4 | 15.0 | 1.67 | 1.98 | 0.8 |
| tcp_udpclient | 54, 54, 52 | 18.6 | 16.5 | 1.66 | 1.84 | 0.8 |
| tcp_uring | 55, 55, 50 | 18.3 | 14.4 | 1.65 | 1.97 | 0.7 |
| udp | 69, 59, 57 | 17.0 | 14.8 | 1.11 | 1.97 | 0.7 |
| udp_uring | 64, 61, 58 | 16.5 | 13.4 | 1.11 | 1.97 | 0.9 |
| product_affinity | 69, 57, 61 | 16.4 | 14.3 | 0.47 | 1.96 | 2.9 |
| udp_udpclient | 68, 64, 59 | 15.5 | 13.7 | 1.10 | 1.82 | 0.9 |
| tcp_affinity | 64, 74, 69 | 14.5 | 12.2 | 0.58 | 1.97 | 1.0 |
| tcp_uring_affinity_paced | 71, 71, 72 | 14.1 | 10.1 | 0.41 | 1.95 | 3.4 |
| udp_uring_affinity_paced | 73, 85, 73 | 13.7 | 9.8 | 0.30 | 1.93 | 3.7 |
| xdp_uring | 88, 87, 74 | 11.5 | 10.5 | 1.05 | 1.95 | 1.3 |
| xdp_xdpclient | 219, 218, 201 | 4.6 | 4.0 | 0.95 | 1.59 | 0.9 |

### Batch 2, veth (`unbatched`: the SDK's pacer is off)

`echo`

| design | k messages/s, each run | µs (1/median) | process µs | private packets | public packets | p50 ms |
|---|---|---|---|---|---|---|
| haproxy2 | 27, 26, 29 | 37.4 | 29.7 | 1.49 | 1.59 | 1.1 |
| product_quic_affinity | 31, 32, 35 | 30.9 | 24.2 | 0.74 | 1.48 | 5.5 |
| product_unbatched | 36, 41, 39 | 25.5 | 18.6 | 1.35 | 1.49 | 3.9 |
| product_affinity_unbatched | 53, 53, 57 | 18.8 | 14.6 | 0.67 | 1.49 | 4.5 |
| tcp | 60, 50, 60 | 16.7 | 13.5 | 1.28 | 1.49 | 1.4 |
| tcp_uring_affinity | 82, 94, 100 | 10.6 | 9.7 | 0.66 | 1.47 | 2.8 |
| udp_uring_affinity | 98, 98, 111 | 10.2 | 9.3 | 0.64 | 1.48 | 2.8 |
| tcp_udpclient_affinity | 120, 108, 109 | 9.2 | 8.6 | 0.70 | 1.40 | 2.2 |
| tcp_xdpclient_affinity | 310, 231, 324 | 3.2 | 3.3 | 0.34 | 1.27 | 4.1 |

`game`

| design | k messages/s, each run | µs (1/median) | process µs | private packets | public packets | p50 ms |
|---|---|---|---|---|---|---|
| haproxy2 | 30, 28, 30 | 33.4 | 25.6 | 1.00 | 1.00 | 1.0 |
| product_quic_affinity | 36, 43, 50 | 23.2 | 16.3 | 0.23 | 1.27 | 4.3 |
| product_unbatched | 56, 56, 57 | 17.8 | 14.9 | 0.93 | 1.01 | 5.1 |
| tcp | 68, 70, 72 | 14.2 | 11.6 | 1.19 | 1.00 | 1.3 |
| product_affinity_unbatched | 65, 77, 86 | 13.0 | 9.6 | 0.22 | 1.01 | 4.5 |
| tcp_uring_affinity | 91, 91, 106 | 10.9 | 8.1 | 0.57 | 1.00 | 1.3 |
| udp_uring_affinity | 99, 81, 114 | 10.1 | 8.6 | 0.45 | 1.00 | 1.3 |
| tcp_udpclient_affinity | 114, 120, 118 | 8.5 | 7.6 | 0.50 | 1.24 | 1.8 |
| tcp_xdpclient_affinity | 236, 218, 247 | 4.2 | 4.1 | 0.48 | 1.23 | 1.9 |

### Loopback (the public column counts the packets of both legs)

`echo`

| design | k messages/s, each run | µs (1/median) | process µs | private packets | public packets | p50 ms |
|---|---|---|---|---|---|---|
| haproxy2 | 35, 30, 32 | 31.0 | 27.4 | 0.00 | 3.09 | 0.4 |
| product | 37, 32, 32 | 30.9 | 24.4 | 0.00 | 2.91 | 2.4 |
| udp | 69, 58, 60 | 16.6 | 15.2 | 0.00 | 2.60 | 0.2 |
| tcp_uring | 80, 58, 62 | 16.1 | 14.3 | 0.00 | 2.75 | 0.3 |
| tcp | 69, 60, 62 | 16.1 | 14.2 | 0.00 | 2.76 | 0.3 |
| tcp_affinity | 92, 78, 83 | 12.0 | 12.5 | 0.00 | 2.25 | 0.7 |

`game`

| design | k messages/s, each run | µs (1/median) | process µs | private packets | public packets | p50 ms |
|---|---|---|---|---|---|---|
| haproxy2 | 31, 29, 39 | 32.3 | 31.4 | 0.00 | 2.00 | 0.3 |
| product | 50, 44, 67 | 20.1 | 17.7 | 0.00 | 1.97 | 4.0 |
| tcp | 80, 78, 99 | 12.5 | 12.9 | 0.00 | 2.17 | 1.1 |
| tcp_uring | 84, 79, 105 | 11.9 | 11.5 | 0.00 | 2.17 | 1.3 |
| udp | 101, 83, 116 | 9.9 | 9.6 | 0.00 | 1.88 | 1.5 |
| tcp_affinity | 108, 102, 150 | 9.3 | 9.9 | 0.00 | 1.49 | 1.6 |

### Pacers, veth (`unpaced`: the gateway's and the SDK's are off)

`echo@25000`

| design | private packets, each run | public packets | process µs, each run | p50 ms |
|---|---|---|---|---|
| product_unpaced | 1.42, 1.42, 1.42 | 1.50 | 18, 20, 22 | 1.1 |
| tcp | 1.42, 1.42, 1.42 | 1.50 | 14, 17, 16 | 1.0 |
| product | 1.41, 1.41, 1.40 | 1.50 | 14, 21, 22 | 2.3 |
| product_quic_unpaced | 1.42, 1.24, 1.36 | 1.47 | 30, 33, 36 | 2.7 |
| product_affinity_unpaced | 1.02, 1.00, 1.00 | 1.50 | 17, 25, 22 | 1.2 |

`echo`

| design | k messages/s, each run | µs (1/median) | process µs | private packets | public packets | p50 ms |
|---|---|---|---|---|---|---|
| product_quic_unpaced | 38, 31, 24 | 32.4 | 25.8 | 1.39 | 1.48 | 2.3 |
| product_unpaced | 48, 43, 35 | 23.2 | 16.0 | 1.35 | 1.50 | 1.4 |
| product | 48, 47, 34 | 21.2 | 16.1 | 1.31 | 1.50 | 2.8 |
| tcp | 69, 58, 51 | 17.3 | 14.2 | 1.28 | 1.49 | 1.3 |
| product_affinity_unpaced | 82, 62, 46 | 16.2 | 13.3 | 0.91 | 1.49 | 1.9 |

`game`

| design | k messages/s, each run | µs (1/median) | process µs | private packets | public packets | p50 ms |
|---|---|---|---|---|---|---|
| product_quic_unpaced | 38, 39, 31 | 26.5 | 24.5 | 1.07 | 1.28 | 2.8 |
| product | 49, 46, 38 | 21.9 | 14.8 | 0.91 | 1.01 | 4.9 |
| product_unpaced | 54, 51, 45 | 19.7 | 15.0 | 1.09 | 1.00 | 1.8 |
| product_affinity_unpaced | 72, 81, 71 | 14.0 | 11.3 | 0.47 | 1.00 | 1.9 |
| tcp | 73, 72, 55 | 13.8 | 11.9 | 1.17 | 1.01 | 1.7 |

### Packets at fixed rates, veth

`chat@700`

| design | private packets, each run | public packets | process µs, each run | p50 ms |
|---|---|---|---|---|
| product | 2.54, 2.54, 2.63 | 2.00 | 61, 68, 70 | 1.2 |
| tcp | 1.81, 1.81, 1.84 | 2.00 | 32, 39, 33 | 0.4 |
| tcp_delack | 1.81, 1.85, 1.81 | 2.00 | 32, 35, 32 | 0.4 |
| udp | 1.78, 1.80, 1.77 | 2.00 | 60, 59, 52 | 0.4 |
| udp_lazyack | 1.29, 1.24, 1.29 | 2.00 | 46, 43, 40 | 0.4 |
| product_affinity | 0.90, 0.96, 0.93 | 2.00 | 39, 47, 40 | 1.2 |

`game@24000`

| design | private packets, each run | public packets | process µs, each run | p50 ms |
|---|---|---|---|---|
| tcp | 1.23, 1.21, 1.21 | 1.00 | 12, 14, 12 | 0.8 |
| tcp_delack | 1.20, 1.21, 1.20 | 1.00 | 14, 14, 13 | 0.9 |
| product | 1.16, 1.15, 1.13 | 1.00 | 17, 19, 15 | 1.6 |
| udp | 0.92, 0.93, 0.92 | 1.00 | 16, 16, 13 | 0.9 |
| udp_lazyack | 0.91, 0.90, 0.92 | 1.00 | 14, 15, 13 | 0.9 |
| product_affinity | 0.51, 0.53, 0.54 | 1.00 | 13, 15, 12 | 1.2 |

`game_sync@24000`

| design | private packets, each run | public packets | process µs, each run | p50 ms |
|---|---|---|---|---|
| product | 0.87, 0.87, 0.86 | 1.01 | 16, 15, 14 | 1.6 |
| tcp | 0.82, 0.83, 0.81 | 1.00 | 12, 11, 11 | 0.9 |
| tcp_delack | 0.80, 0.82, 0.81 | 1.00 | 12, 11, 11 | 0.9 |
| udp | 0.58, 0.59, 0.59 | 1.00 | 14, 13, 11 | 1.0 |
| udp_lazyack | 0.55, 0.55, 0.55 | 1.00 | 12, 12, 10 | 1.0 |
| product_affinity | 0.42, 0.46, 0.47 | 1.00 | 13, 11, 12 | 1.7 |

### Sparse rates, veth (steps of 4 s in one set of processes; the first is the warm-up)

`chat@701`

| design | private packets, each run | public packets | process µs, each run | p50 ms |
|---|---|---|---|---|
| product | 2.71 | 2.00 | 64 | 1.2 |
| tcp | 1.85 | 2.00 | 39 | 0.4 |
| udp | 1.81 | 2.00 | 64 | 0.4 |
| udp_lazyack | 1.27 | 2.00 | 48 | 0.4 |
| product_affinity | 0.96 | 2.00 | 42 | 1.2 |

`chat@700`

| design | private packets, each run | public packets | process µs, each run | p50 ms |
|---|---|---|---|---|
| product | 2.83, 2.85, 2.86 | 2.00 | 62, 60, 60 | 1.2 |
| tcp | 1.82, 1.82, 1.82 | 2.00 | 35, 38, 33 | 0.4 |
| udp | 1.80, 1.79, 1.80 | 2.00 | 59, 69, 62 | 0.4 |
| udp_lazyack | 1.28, 1.27, 1.26 | 2.00 | 46, 51, 51 | 0.4 |
| product_affinity | 0.91, 0.93, 0.94 | 2.00 | 38, 40, 37 | 1.2 |

`chat@20`

| design | private packets, each run | public packets | process µs, each run | p50 ms |
|---|---|---|---|---|
| product | 49.03 | 23.89 | 1227 | 1.3 |
| udp_lazyack | 8.07 | 1.99 | 196 | 0.5 |
| product_affinity | 4.92 | 20.84 | 350 | 1.4 |
| udp | 1.78 | 2.00 | 177 | 0.4 |
| tcp | 1.77 | 2.00 | 88 | 0.4 |
