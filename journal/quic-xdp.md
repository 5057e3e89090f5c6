# AF_XDP for QUIC clients

## Problem

The kernel took 40% of a worker's time at the fleet's shape, and AF_XDP had given [a minimal prototype](link-designs.md) 2 to 3 times its rate.
That prototype took all UDP packets of one queue, and had fixed MAC addresses. A gateway shares its interface with TCP, DNS and its own
successor, and has several workers, queues and routers.

## Result

With affinity, one core carries 1.46, 1.39 and 1.48 times the messages that it carries with sockets, as geometric means of [three runs](quic-fleet-cost.md).
quinn and the links cost the same on both paths, so the prototype's factor was out of reach.

The figure is optimistic for a machine with no spare core. The XDP program and the copy into the ring run on the core that polls the device, which the benchmark
does not count, whereas it charges IP and UDP input to the gateway. No physical device was tested.

Bulk transfers over veth gave 0.54, 1.89 and 1.68 Gbit/s, against 0.78, 1.50 and 1.70 with sockets, at load averages of 100 to 200. The process's memory per idle connection is
the same on both paths. The kernel adds one hash table entry.

## Which packets the program takes

| option | outcome |
|---|---|
| Every UDP packet of a listening port | Not built. Handshakes would bypass the firewall, and the process would have to forward its successor's packets. |
| Short headers whose connection ID names this process | Not built. The ID is masked with an HMAC, which is impractical in BPF. |
| **Flows that a worker has added: addresses, ports and connection ID** | Built. It costs a system call for each new connection, and two for a rebinding. |

Every flow first arrives through the kernel, so the firewall, reverse-path filter and NAT decide on it as before. A packet that misses the table reaches the
UDP socket, which makes every failure a loss of speed only. Rebinding, forwarding between gateways and stateless resets needed no new code.

## Where replies go

Swapping the MAC addresses of the last packet is wrong behind a load balancer with direct server return, where it would lose every reply. `bpf_fib_lookup` is
meant for forwarding, and a copy of the routing table would have to follow policy rules. So the worker asks the kernel by netlink once per flow and source MAC address, and replies
through AF_XDP only if the route leads back to that neighbour. With two equal-cost routers, about half of the flows therefore send through the socket.

A router may fail while a client only listens. After 250 ms without an answer, replies go through the socket, and so follow the kernel's current route.

## Queues and workers

The kernel redirects a packet only to a socket of the queue that received it. With one socket per queue, seven of eight packets would pass between the threads of
an eight-worker gateway. So each worker has a socket on each queue, and those share the queue's frames and lock its fill ring once per batch.

The sockets use copy mode. In zero-copy mode the driver receives all of a queue's traffic into the gateway's frames, so a paused gateway could cut off its machine. veth
cannot test that mode either.

## Upgrades

Only one process can bind a queue. The first version released the interface when a gateway began to drain, so that its successor could take it. But after an upgrade
the predecessor has all QUIC connections, and each of their packets would have gone through the successor's socket and a forwarding envelope. The predecessor
now keeps the interface until it exits, which also needs no code for detaching.

## Libraries

| library | outcome |
|---|---|
| `xsk-rs` | Needs libxdp and its C build tools. |
| `xdpilone` | Its licence is the EUPL. |
| `xdp` | Has no shared UMEM, so only one socket per queue. |
| **`s2n-quic-xdp` and `aya`** | Rings, shared UMEM, headers and checksums, and BPF maps. s2n-quic calls the crate internal, so its version is pinned. |

aya loads only ELF objects, which would need a BPF compiler or a binary in the repository. It also falls back to attaching by netlink, which outlives a crash. So
`splice-xdp` assembles its short program itself, and attaches it with a BPF link, which the kernel removes with the process.

The first program loaded as root, but not with the four documented capabilities: it passed an uninitialized stack buffer to a helper. A test now uses exactly those.

## Default

It is off. Selecting an interface automatically would hide packets from `tcpdump`, skip egress firewall rules and traffic shaping, and reset some devices at each start.

## Where it failed silently

**Wrong claim above:** that every failure costs only speed. Two did not.

- A bond runs its program on its ports, and the kernel drops a frame that is redirected from a port to the bond's socket. The gateway
  reported success, and each connection stopped once its flow was added. Refusing bonds by their driver's name would leave other stacked
  devices, such as Hyper-V's, so the program also compares each frame's interface with its own. Binding to the ports was not built: it
  must follow failovers. The test kernel has no bonding driver, so the test attaches one veth's program to another.
- Any packet from a client counted as an answer. If the path dropped the replies of AF_XDP, a client that kept sending never got one. Only
  a higher acknowledged packet number counts now. If the socket's packets are then acknowledged and earlier ones were lost, the flow's
  replies stay on the socket. A real outage of 250 ms has the same effect, which costs only speed.

AF_XDP and io_uring are now Cargo features. Both are default ones, so that a configuration that worked keeps working, and so that
the workspace's tests and lints cover them. Without them, uninhabited types stand in, and the callers need no conditional code.

## With the cores that poll the devices

`splice bench peers --quic --cases fleet_chat_affinity --rate 20000`, alternately on a busy machine. The figures are the run times of threads, in µs for each message.
Input that a soft interrupt handles while the gateway sleeps is not counted, which favours sockets. Some runs overloaded briefly, so this compares cost and not capacity.

| path | gateway | polling `public` | polling `private` | all |
|---|---|---|---|---|
| Sockets | 23.6, 21.6, 24.7 | 3.3, 3.6, 4.0 | 2.9, 3.2, 3.3 | 29.8, 28.4, 32.0 |
| AF_XDP | 20.3, 17.7, 20.2 | 4.1, 4.1, 4.7 | 2.9, 3.1, 3.4 | 27.3, 24.9, 28.3 |

The program and its copy cost 0.5 to 0.8 µs. The gain is 1.16 to 1.22 times for the gateway, and 1.09 to 1.14 for all three.
