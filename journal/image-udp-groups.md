# A fixed hash for `SO_REUSEPORT` groups of UDP sockets

## The problem

Linux selects a group's member by a hash with a secret of the host and the network namespace. After a move of four workers, three quarters of the flows reached one without their session.

## Options

Only the last was built.

| option | assessment |
|---|---|
| Refuse such a group | nginx with `udp reuseport` is ordinary. |
| Ask `sock_diag` for each flow's member, and give the target a table | A classic BPF program holds about 2,000 flows, and eBPF needs a capability of the host. |
| Let the relay select the member by a mark | Each flow would need that state in the handover, and local senders would not have it. |
| **Attach a classic BPF program with a fixed hash from the start** | Chosen. The target attaches the same one. |

## Details

| detail | reason |
|---|---|
| A thread lists the UDP sockets every 100 ms, in a program that has bound one with `SO_REUSEPORT`. | The BPF program needs the group's size, and nothing reports a `close`. |
| Until the program reads a datagram, the exit of [each further member's `bind`](bugs/udp-bind-slows-with-clients.md) updates the group at once. | Otherwise the first flows would change their worker 100 ms after the start. |
| Later members get flows after 100 to 200 ms, and a group with a connected member gets no program. | Linux skips connected members only without a program. A DTLS or TURN server binds and connects a socket for each client, which would get the datagrams of others. Its sessions are on those sockets, so they need no hash. |
| The pause finds the members' order with probes. | A `close` moves the last member into the gap, and no interface shows the order. A probe comes from port 0 and names an index. A temporary socket filter drops it, so only a drop counter changes. |
| A server that attaches its own program gets none of the engine's. | [A group has only one](bugs/own-reuseport-program-replaced.md). |
| Without a program, or if [a probe fails](bugs/udp-probes-fail-moves.md), the order is that of `sock_diag`. | With `SO_REUSEADDR`, the socket that was bound last gets the datagrams. |

A server that release 0.5.0 has started has no program yet, so its flows change their workers once more, at its first move.

The cost is that thread, about ten BPF instructions for each datagram, and one probe for each member in the pause.
