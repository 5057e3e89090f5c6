# Evacuating a gateway behind ECMP

## Problem

With one address for all gateways, no address can follow the connections. The withdrawal of the source's route sends their packets to any gateway, and in the
prototype that reset half of them. A router without resilient hashing also moves the flows of gateways that take no part, and every router moves some when the
route returns. In an operator's trial the documented drain reset 57 of 57 clients at once. With the opposite order, the draining gateway refused its share of new ones.

## Options

None of the rejected options was built, so they have no numbers.

| question | chosen | rejected |
|---|---|---|
| How does a gateway know the owner? | It buffers an unknown packet, and asks all peers | A replicated table of moved flows misses those that a rehash displaces, unless it has every flow. A rebooted gateway must also load it first. |
| When is the steering attached? | Always, if `shared_networks` is set | Arming all gateways for each change of the route fails for the changes that Splice does not make, such as after a crash. |
| Encapsulation | Frames in the TLS connection of the peer port | A kernel tunnel is faster, but needs an owner table in BPF, more MTU and its own authentication. It is the next step if one thread is not enough. |
| UDP and QUIC | The worker reports what it does not know | Keys in a BPF map would need an update for each flow, and their expiry. The workers already have that table. |
| New connections at the source | Diverted to the peers from the start | Withdrawing first sends every flow through two hops for the whole evacuation, and locates each one twice. |
| Does a drain withdraw the route? | No, it only diverts | Draining all gateways would remove the last route under the open connections. An evacuation has checked that its target announces. |
| Who restores the route? | `gateway uncordon`, with a file that survives restarts | Announcing at each start lets a package upgrade's restart attract clients just before the reboot. |

## The races

- **A flow moves between two answers.** The target denies it before the import, and the source after the commit. So both call a flow uncertain for longer than a search
  may last. With that removed, the property test finds a reset in 0.2 s. The first version made a whole answer uncertain during an evacuation. That would have stopped
  every new UDP flow of the group, since each needs a search.
- **A silent peer** may be paused, so TCP and QUIC wait for it until `tunnel_ms`, when its instances give up too. A refused connection to its peer port proves that its process is gone.
  UDP waits 500 ms: otherwise one crashed gateway would stop all new flows.
- **A stale roster.** A query has the highest incarnation that its sender knows. A peer that knows a higher one is uncertain.
- **TIME_WAIT** counts as no connection. A client that reuses its port at another gateway would otherwise keep that socket alive with its own retransmissions.
- **A QUIC ID that names a gateway proves nothing.** An upgrade of an evacuated gateway keeps its incarnation and forgets what has left. So only an imported connection is claimed, and
  a stateless reset needs a search without result. The existing forwarding by ID continues beside it, and quinn drops the duplicates.
- **A query can be lost** with its connection. The first version then dropped the frames, and the lab's test lost a new UDP flow's only datagram when a gateway was killed.
  Queries now repeat every 200 ms. A search that waits for a lost peer begins again without it.

## Cost

The permanent program takes 0.36 µs (0.28–0.48 over 51 rounds) for a packet of an open connection, at a load average of 200 and with warm caches.
The gateway's own work in `workloads/gateway-evacuation.toml` is about 36 µs for each message. So "no cost at other times" holds only without `shared_networks`.
