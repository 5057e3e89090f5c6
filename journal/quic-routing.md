# Routing QUIC packets to workers and gateways

## Problem

A service's tunnel belongs to one worker, so a QUIC connection should live on that worker. The
service is known only from the ClientHello, which is encrypted and, with post-quantum key shares,
spans several packets. The server's connection ID must name the worker before the first reply.
Later, a client that rebinds can reach any worker of any gateway.

## Options

Only the last was built. The others were rejected on reading quinn's source, without measurements.

| option | why not |
|---|---|
| Handshake anywhere, and pass stream data between workers | A queue and a wake-up for every message. |
| Handshake anywhere, then move the connection | quinn ties a connection to the endpoint that issued its IDs. |
| A custom TLS session that routes once the ClientHello is complete | quinn has chosen the ID and acknowledged packets by then. |
| **Decrypt the Initial packets first, and replay them on the right worker** | It costs 100 lines and extra key derivations per handshake. |

The first byte of an ID, modulo the worker count, is the worker. Seven classic BPF instructions
compute that in the kernel, without privileges. The same rule sends all packets of one ClientHello
to one worker. With 60,000 connections on 3 workers, no packet crossed a thread, except retransmitted
Initials while handshakes were queued.

## What needed more care than expected

- **A shared reset key can end live connections.** Any gateway can compute any ID's reset token, so
  it may answer only for its own or a removed incarnation, and never for one newer than its roster.
- **A draining gateway cannot tell who shares its port.** The first version forwarded new clients to
  the newest gateway on the machine. On a development cluster that one has another address, so the
  client would have timed out. It now returns the packet, and the client is refused.
- **Socket indexes are unstable.** Closing one socket of a group renumbers the others. So a
  listener's sockets close together, and a second process on the address turns steering off. A socket
  map with eBPF would keep it, but needs privileges.
- **One socket per worker and address does not scale** to thousands of ports. Past 16 addresses there
  is one socket, read by the worker of its first connection.

## Overload

These runs offered 2,400 new connections a second, up to 60,000, to 3 workers on a machine with a
load average of 50 to 75. Each is a single run, and the available CPU differed between them.

| version | result |
|---|---|
| Drop Initials at the handshake limit, after validating their token | Throughput fell from about 2,500 to 600 handshakes a second while 15,000 retransmissions a second were dropped. 34,064 attempts failed on expired Retry tokens. |
| Drop before deriving keys, and keep tokens valid for 60 s | One run connected all 60,000 without reaching the limit. A more starved one stayed at the limit and did not finish, but had no token failures. |

Ending all 60,000 sessions at once overflowed socket buffers. Each turn ran 256 timers but read only
128 packets per socket, so a worker probed for packets whose acknowledgements it had not read.
With 8 timers per turn while input is queued, the kernel's drops fell from 247,000 to 23,000, and
sessions unfinished after 12 s from 4,249 to 0. The second run was also free to use more cores.
