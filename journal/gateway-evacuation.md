# Evacuating a gateway to another machine

## Problem

Services moved and gateways were upgraded without losing a client, and then each kernel patch of the gateways disconnected everyone. It was the first
reason against adoption in an operator's trial. An upgrade passes descriptors, which cannot leave their kernel.

The target was no reset, and a stall p99 of 20 ms with 15,000 connections at production traffic, finished in 10 s, with no cost at other times.

## What the prototypes showed

A model gateway moved its sockets with `TCP_REPAIR` between network namespaces, under 30,000 checked messages a second.
Cells are the median p99 and the maximum of three runs, in ms.

| method | 1,000 connections | 15,000 |
|---|---|---|
| No move | 0.8 / 1.9 | 0.9 / 1.5 |
| All at once, packets buffered | 55 / 59 | 601 / 670 |
| Batches of 64, packets dropped | 35 / 35 | 4.5 / 209 |
| Batches of 64, buffered | 4.3 / 4.7 | 4.0 / 5.1, in 1.9 s |
| Batches of 16, buffered | 2.4 / 2.9 | 2.5 / 4.3, in 5.9 s |
| The real gateway, all at once through its upgrade socket | 40 / 43 | 530 / 631 |

A socket cost 22 µs to export and 30 µs to import. So batches and buffering are both needed. Each special step of the import cures one trap:

| trap | cause | cure |
|---|---|---|
| Lost input | A socket in repair mode still acknowledges | Fence the flow first |
| A retransmission timeout of 3 s | No sample of the round-trip time | Inject the acknowledgement of a placeholder byte |
| Segments of 524 bytes | `connect` caches the size | Set `TCP_MAXSEG` first |
| 490 of 1,000 connections hang | The client's PAWS check rejects the new clock | Set `TCP_TIMESTAMP` |
| Half-closed states are lost | Repair creates only established sockets | Replay `shutdown`, and inject the FIN |

Reading the kernel's rules added four more. Repair mode clears `SO_REUSEADDR`, which would keep the port's listener from being bound again. A peek stops at an
urgent byte. A connection that has already ended cannot be repaired, yet may hold unread input, so it is rebuilt on loopback. And an injected FIN that a
firewall drops is never sent again, so the import waits for its effect, and fails before the commit otherwise.

## Decisions

Only the first row was measured on both sides. The other alternatives were rejected by reasoning.

| question | chosen | rejected |
|---|---|---|
| Batch | Whole tunnels, about 64 clients | See above. Splitting a tunnel needs a new frame and checkpoint change. |
| Who is the target? | Another running gateway | A successor with the same identity needs the source's key and an idle machine. |
| Freeze | The worker exports and forgets the batch. An abort is an import on the source. | Freezing the worker, as an upgrade does, stalls all its clients in every batch, and for the whole timeout if the target hangs. |
| Forwarding | A TAP device, and the TLS connection between the gateways | VXLAN stays in the kernel, but is unauthenticated, needs 50 more bytes of MTU and an open port, and still needs a TAP device as the buffer. Forwarding lasts seconds. |
| Fence | tcx programs with one hash map | An nftables commit for each batch waits for an RCU grace period. A socket filter does not stop the socket's output. |
| Who orchestrates? | The source. Control relays two calls. | A command in the map would add a stored format, and stop without a quorum. |
| Who has an address? | The machine: whatever its interfaces have in `public_networks` | A record in the map or on disk can disagree with the network after a manual repair. |
| New connections | They go to the target from the first commit on | Accepting them at the source until the hook never empties it. Holding their SYNs stalls them behind 10 s handshakes. |

**The commit** is two-phase, and the source decides. The upgrade's rule, that a successful send is the commit, needs a kernel that both processes share.
Over a network the source must give its sockets up before the target sends, and then never resume: two senders would reuse a TLS nonce. The price is that
a target which hangs after a commit stalls that batch until it returns. The source sends its whole history as two numbers, so any message may be lost or repeated.

**Reassignment.** An instance attaches a tunnel only for the gateway that owns it. A logged frame that names the next owner would need two owners in the checkpoint,
and a round trip before each batch. Instead the target names the source's random boot id in its `Hello`, until a holder has answered. That works at any instance that has an older
checkpoint. The change of owner counts as a change for the replica, so the answer waits behind the output gate, and is then durable.

One gap remained. A restarted gateway makes instances reset the tunnels of its earlier process, and a moved tunnel belongs to that process until the target has attached it.
So a source that crashes in an evacuation restarts with the same boot id. Its own lost clients then stay open at the services until the tunnel timeout.

**Capabilities.** The gateway parses public input, so `CAP_NET_ADMIN` and `CAP_BPF` are in a helper. It keeps no state of a batch, and both processes hold the programs' descriptors.
Pinning them in bpffs would also survive a crash of both, but would leave a blackhole that nothing removes.

## What went wrong

- The first design checked the target's map version once, at the start. Seed 2167 of 4,400 moved a tunnel that was one takeover ahead of the target's map. Each batch now compares generations.
  Comparing map versions for each batch would wait for the watch's keepalive inside the stall.
- The simulator first passed with the route refresh after an import removed. It now checks that a fenced tunnel is reset at once. It also catches a source that resumes after a commit, and an instance that keeps the old owner.
- The lab's fault test first named a client by its local port alone, which the kernel reuses for other destinations.

## Measurements

`workloads/gateway-evacuation.toml` evacuates one of two gateways to the other, kills and restarts it, and then evacuates the other. Each row is one run of a **debug build**,
on 32 vCPUs with a load average of 150 to 200 from other work. So they show exactness, and only bound the speed. The second run was invalid for its generator's lag.

| connections moved | time | stall p50 / p99 / max, ms | probes' p99 over the whole run, ms | resets, wrong bytes |
|---|---|---|---|---|
| 750, then 1,502 | 2.5 s, 3.0 s | 6.9 / 38 / 53 | 10 | 0, 0 |
| 7,478, then 14,889 | 6.3 s, 11.8 s | 68 / 266 / 561 | 132 | 0, 0 |

One second of each time is the wait for packets to stop. Release builds on an idle machine, three runs each, had no reset and no wrong byte:

| change | stall p99, ms | longest stall, ms | 15,000 connections, s |
|---|---|---|---|
| None | 132, 145, 206 | 241, 175, 289 | 4.6 |
| The helper preallocates its descriptor table | 37, 39, 41 | 71, 67, 74 | 4.5–4.7 |
| It also uses a thread for each 32 sockets, not 128 | 24, 32, 83 | 87, 69, 114 | 4.2–4.3 |

The last two rows alternated. The first is from an earlier commit and other seeds, of which two drew the empty gateway for the second evacuation.
We had expected the largest tunnels, of over 256 clients, to set the p99. Most of it was the helper's descriptor table: in a threaded process each doubling waits for an
RCU grace period, which took 25 to 32 ms on the busy machine. The threads shorten the evacuation, but their effect on the p99 is within the noise: in the run with 83 ms,
the probes' p99 over the whole run was 32 ms instead of 7 to 13. The target of 20 ms is still **missed**. Smaller tunnels, and links that are dialled while a batch is staged, are untried.

## The remaining steps

### QUIC, UDP flows and outbound connections

[QUIC](quic-transfer.md), and [UDP flows and outbound connections](evacuation-of-flows-and-legs.md), have entries of their own.

### One shared address behind ECMP

[It is built](shared-addresses.md): a gateway asks its peers for the owner of an unknown packet.

### Smaller ones

- `--address IP`, to give one address back, needs tunnels that do not mix addresses: a `BackendClass` for each adopted address.
- A tunnel with thousands of clients stalls them all. A limit of 128 TCP clients for each tunnel cut the p99 from 44 to 19 ms, in one run each. It also raised the link packets
  for each message from 0.51 to 0.61, at all times, so only [QUIC tunnels have a limit](quic-transfer.md#the-stall-at-15000-clients).
- Each batch waits for the target's link handshakes. The target could dial them while it stages.
