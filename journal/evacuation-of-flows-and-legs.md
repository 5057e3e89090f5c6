# Evacuating UDP flows and outbound connections

## Problem

A [gateway evacuation](gateway-evacuation.md) moved only TCP clients. One player on plain UDP, or one database connection, blocked it, and neither ends by itself.

No option here was measured for speed. Each alternative was rejected by reasoning, and the chosen ones were checked in the simulator and the lab.

## UDP flows

| question | chosen | rejected |
|---|---|---|
| What moves together? | All flows of a public port, ended ones included | A key for each flow, as for TCP. A datagram has no SYN, so a flow that begins between the selection and the export would start on both gateways. A port's flows share one tunnel anyway. |
| A datagram that is still in the source's kernel at the export | The worker returns it to the router as a frame | Reading the socket once is not enough, because a softirq may deliver it later. It would begin a second flow. |
| IP fragments | The source reassembles them, in at most 32 MiB | Only the first has the ports. A table of fragment ids fails for reordered ones, and copies to both machines fill the reassembly memory of the wrong one. |

The first lab test demanded the order of sending, and failed in 2 of 2 runs. We attribute that to the move of the address, when a direct datagram overtakes a forwarded one, as at any change
of route. The test now accepts reordering, and still fails for a lost or repeated datagram, or a new flow.

It also sent a datagram of 11 fragments every 2 ms, and lost one in some runs on a loaded machine. Our explanation is a route change between two fragments, which leaves
some on each machine. The fragments now have a test of their own, which sends them while their port is frozen.

The lab's fault matrix then lost datagrams in 5 of 8 cells. An evacuation that was abandoned stopped reading its TAP device before the helper had detached the programs.
TCP had hidden that, because it resends. The source now ends the steering first, and then empties the device.

## Outbound connections

**The address.** Databases are on a private network, and gateways must not advertise that address to clients. So `outbound_networks` is a second list, and the steering
can cover a second interface. One more BPF program selects the interface of an injected frame, so that it passes that interface's firewall and reverse-path filter.

**Finding the session.** The sidecar dials the gateway, so it must learn of the target.

| option | result |
|---|---|
| The source answers a dial with a redirect | A source that crashes after the commit has forgotten it. The sidecar would reset connections that the target holds. |
| The sidecar asks every gateway before it gives up | Each crash of a gateway costs a handshake with every other, and a silent one delays the reset. |
| The map records the move | An evacuation would need a control quorum. |
| The source names the target first, and waits for the echo | Chosen. It costs one round trip outside the stall. A frozen instance echoes nothing, so each image has the name. |

While a batch is undecided, neither gateway answers a dial for its sessions. A refusal would cost the sidecar's backoff, and would make "unknown" ambiguous.
The session passes only from the source to the target, so it is lost exactly if the source denies it and the target does so afterwards.

**Ports.** Both machines can bind the moving address. If each chose ports, a new leg could get the addresses of an open one on the other machine, and the answer to the
database's challenge ACK would reset the open one. So new legs wait at the source from the start, and at a target without an address until the source has no leg left.
Sessions move before clients, which keeps that wait short.

**Connecting legs.** `TCP_REPAIR` cannot move a handshake. Waiting for it can take two minutes, and a refusal costs the sidecar's 500 ms backoff. The target connects again instead.

**A spare.** A rebooted gateway has no outbound address. If it refused connections, the loss of the other gateways would cut the databases off. If it took them like any other, its next
evacuation would be blocked. It reports itself as a spare, and gets them only when no other gateway answers.

## Checks

| check | result |
|---|---|
| `SEEDS=0..2000 cargo test -p splice-sim --test outbound evacuations` | 74,885 evacuated legs during 55,718 moves, with no wrong byte and no needless reset |
| `splice-sim --udp --evacuations --count 300` | 3,359 evacuated players and 1,021 aborted batches. Leaving the ended flows out of a batch fails it. |
