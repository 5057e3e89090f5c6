# UDP flows to an unmodified server

## Problem

The server must see each player's own address and port, and a move must neither lose nor repeat a datagram.

## Options

| direction | option | result |
|---|---|---|
| In | A transparent socket for each flow | A descriptor for each forged source, a socket to rebuild in the pause, and a conflict if the player uses the server's port. |
| In | **One raw socket** | Any source and port, and no kernel state for a flow. |
| Out | The existing packet queue, on the relay thread | A thread hop for each reply, and a barrier between the threads inside the pause. |
| Out | TPROXY to a socket | Batched reads, but a datagram to another peer cannot continue on its old path. |
| Out | **A second queue for the server's port, read by the event loop** | One read for each reply, and one verdict for each batch. Other peers' datagrams pass on to the first queue. |

Only the chosen options were built. Their rule is installed at the first flow, so a TCP server is unaffected. Once the server is frozen, the event loop empties the queue
into the tunnel, so the checkpoint has every reply.

## The burst after a pause

A socket's default buffer holds a few hundred small datagrams, and the target gets those of the whole pause at once. UDP reports no overflow to its sender.
So the sidecar reads the socket's free space by `sock_diag`, spends it at an upper estimate for each datagram, and asks again when it is used up. That is one query for about
140 datagrams. Without space it pauses the flow, and the datagram that it already holds moves in the snapshot. The test's server has a buffer of 4 KiB.

## Former players

A server sends to a departed player until its own timeout. On the outbound path those datagrams would leave from the host, reveal its address, and escape the gateway's limit
on replies. Dropping everything that has no flow would cut off master servers. So the sidecar remembers former players while the server sends to them, and drops
all other peers' datagrams only while that table has overflowed.

## Real games

| game | client | result |
|---|---|---|
| DDNet 16.4 | Three bots of the npm package `teeworlds` | Five moves and an evacuation, 2,010 messages in order. The longest gap was 126 ms, of which 100 are the send interval. |
| Minetest 5.6 | Its own, with random input and the null video driver | Three moves, with one join and no leave. It runs in CI. |

DDNet first refused its move, because SQLite checks its database's inode number. That was fixed in the image engine.
