# The cost of the UDP path, and of TLS in release 0.5.0

## Problem

The targets are twice nginx's datagrams per core, and 3.5 times the better peer's TLS messages. UDP had 1.38 times nginx with affinity,
and 0.96 spread, untuned. **Both targets are missed, and none of the attempts below gained anything, so the product is unchanged.**

## Profile and floor

`perf record -p` on the gateway, for 3 s of `splice bench peers --rate N` over veth, at `0c04e1e2`. Each column is one run of about 2,000 samples, on a 32-vCPU
AMD EPYC VM at a load average of 50 to 100. An interrupt during a call counts in both rows, and some interrupts were other programs'.

| share of the gateway's time | UDP game, affinity, 50 k/s | UDP game, spread, 40 k/s | TLS game, affinity, 40 k/s |
|---|---|---|---|
| Sends to clients | 44% | 32% | 44%, with links |
| Receives from clients | 10% | 7% | 11%, with links |
| Sends, receives and options of links | 10% | 20% | |
| `epoll_wait` | 1% | 2% | 5% |
| Soft interrupts | 18% | 25% | 23% |
| All of user space | 23% | 25% | 24% |
| µs and link packets for each message | 6.4, 0.22 | 10.0, 0.65 | 7.1, 0.23 |

A gateway whose own code cost nothing would gain 1.30 and 1.33 times. That is **1.8 times nginx with affinity, and 1.3 spread,** and 3.1 to 3.5 times the better TLS peer.
The count of packets says the same. nginx passes two for each datagram. Splice passes 1.27 with affinity and 1.81 spread at its capacity,
which would give 1.6 and 1.1 times nginx if all packets cost the same. A spread link has 375 inputs a second, one in 2.7 ms, so no delay within a p99 of 10 ms merges many.

Twice nginx therefore needs cheaper packets or fewer links, not a faster loop.

## Method

Separate runs differ by 15%, which hides every effect of the size that the profile allows. `experiments/udp-path-variants.patch` instead changes the variant
every 100 ms within one run, and logs the worker's CPU time. `experiments/compare_slices.py` gives the median ratio to the unchanged code in the same cycle, and its standard error.

```sh
SPLICE_VARIANTS=0,1,2,4,8,16,64,5,128 SPLICE_VARIANT_LOG=/tmp/slices taskset -c 24-31 \
    splice bench peers --udp --proxies splice --cases fleet_game_affinity --rate 40000 --step-ms 70000
```

Each column is one run of about 115 cycles, or 253 for TLS, at a load average of 90. That load makes the worker batch as if its core were full, though it used a quarter of one.

## Each attempt by itself

| variant | change | affinity, 40 k/s | spread, 25 k/s | TLS, affinity, 30 k/s |
|---|---|---|---|---|
| 128 | None, as a control | 0.99 ± 0.02 | 1.00 ± 0.02 | 0.99 ± 0.01 |
| 1 | No allocation for each `sendmmsg` | 0.99 ± 0.01 | 1.00 ± 0.01 | |
| 2 | `recvmmsg` prepares 8 headers instead of 32 | 1.01 ± 0.01 | 1.01 ± 0.01 | |
| 4 | A first pass looks up all flows of a batch, so that their cache misses overlap | 1.03 ± 0.01 | 1.01 ± 0.01 | |
| 5 | 1 and 4 | 1.01 ± 0.02 | 1.01 ± 0.01 | |
| 8 | Fewer reads: at most one in 1.4 ms, the interval of link writes | 1.00 ± 0.02 | 1.01 ± 0.01 | |
| 16 | `IP_PMTUDISC_PROBE`, so that the kernel draws no IP ID. It would also end fragmentation. | 0.99 ± 0.02 | 0.99 ± 0.01 | |
| 64 | No `TCP_QUICKACK` before each read of a link | 1.01 ± 0.02 | 0.99 ± 0.01 | 0.99 ± 0.01 |
| 32 | `sendto` for each reply, with no header to copy | Failed | Failed | |

Variant 32 lost every reply. **Wrong guess:** that each service has its own socket here. The testbed sets `bind_wildcard`, so all share one socket, whose replies need `IP_PKTINFO`.
Services on ports of their own get smaller receive batches than this benchmark has.
**Another:** that the lookup's cache misses, over half of `read_socket`, could be hidden. That function is only 3%, and hashing each path twice costs as much as it saves.

## Not built

| option | reason |
|---|---|
| Segmentation and receive offload | Both join the datagrams of one pair of addresses, and a player has one in each tick. Receive offload is on already. |
| One `sendmmsg` for several services | It needs a shared socket. Everything in that call outside the work for each message is 1.5% of the spread profile. |
| A connected socket for each flow | It saves the route lookup, 3 to 4%, but costs the batches, a descriptor and several KB for each flow. |
| CUBIC on links | No function of BBR is visible in the profiles. |
| AF_XDP for flows, as QUIC has | It would bypass the clients' sends and receives, 39 to 54%. It is the only known way to the target with affinity, and is untried. |

## TLS against release 0.4.0

`splice bench peers --step-ms 300`, in four alternating runs of `6558c18` and `0c04e1e2`. Each case had half of an otherwise idle 32-vCPU VM.
`*` marks a run in which the vCPUs waited over 10 s for the host, in 60.

| with affinity | thousands of messages a second | over the better peer | median |
|---|---|---|---|
| Chat, 0.4.0 | 77, 91, 77*, 80* | 2.28, 2.83, 2.71*, 2.38* | 2.5 |
| Chat, 0.5.0 | 91, 91, 54*, 80* | 2.59, 2.71, 1.68*, 2.71* | 2.6 |
| Game, 0.4.0 | 91, 113, 104*, 91* | 2.09, 2.83, 2.71*, 2.38* | 2.5 |
| Game, 0.5.0 | 95, 99, 77*, 87* | 2.59, 2.59, 2.00*, 2.09* | 2.3 |

No regression stands out from the noise, but one of a tenth would not. The last two runs of 0.5.0 were the most contended, with 26 and 40 s.
