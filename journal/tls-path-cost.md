# The cost of the TLS path

The targets are 3 times the better peer with affinity, and 2 times without.

## Profile and roofline

`fleet_echo_affinity` at 40,000 messages a second, with the new record layer and io_uring, on a loaded machine:

| part | µs per message |
|---|---|
| Interrupts, IP and TCP input | 6.9 |
| User space | 6.8 |
| Sends | 4.5 |
| Receives | 1.9 |
| io_uring and polling | 1.7 |

About half of the user time was first accesses to a client, its keys and its tunnel stream. AES-GCM itself was
0.4 µs. The kernel's share was 69%, so no change in user space can gain more than 1.45 times. After the changes
below, a game message at 70,000 a second took 2.9 µs in user space and 8.8 in the kernel.

## Each change

µs of the gateway's core per message, in three alternating runs of `splice bench peers --rate`, four cases at a time
on a 32-vCPU AMD EPYC VM. **Its host was contended:** the vCPUs waited 254, 124 and 35 s in runs of 72 s, so
differences below a fifth mean nothing. `experiments/tls-path-variants.patch` adds the variants as switches.

| cumulative, unless "with" | echo, affinity, 40 k/s | game, affinity, 50 k/s | chat, affinity, 30 k/s | echo, spread, 20 k/s |
|---|---|---|---|---|
| rustls records, epoll | 22.6, 21.4, 22.5 | 16.0, 14.7, 17.4 | 25.7, 21.9, 27.7 | 35.3, 31.3, 31.6 |
| [Own record layer](tls-record-layer.md) | 22.9, 19.0, 20.0 | 16.1, 14.1, 13.1 | 24.5, 19.6, 17.6 | 29.5, 28.6, 23.2 |
| Keys expanded per record | 26.7, 18.5, 17.4 | 16.3, 13.3, 12.7 | 26.4, 19.3, 17.9 | 23.7 |
| Prefetch in batches of 16 clients | 19.5, 18.5, 15.4 | 13.7, 14.9, 12.7 | 19.6, 18.9, 18.9 | 44.4, 25.5, 22.3 |
| [io_uring](io-uring.md) | 20.8, 19.7, 17.7 | 14.4, 13.5, 11.7 | 21.1, 21.1, 16.2 | 25.7, 26.2, 29.1 |
| with unbatched sends | 19.6, 21.4, 15.9 | 13.5, 14.7, 13.7 | 22.1, 24.7, 15.9 | |
| with sockets removed from epoll | 19.7, 21.8, 17.9 | 13.4, 16.0, 11.7 | 22.0, 24.9, 13.9 | |
| with huge pages for the heap | 19.2, 18.5, 15.7 | 14.2, 13.5, 9.7 | 20.6, 20.0, 18.6 | |
| [Merged link writes](link-write-merging.md) | 22.0, 19.5, 21.2 | 15.3, 13.3, 11.9 | 30.0, 20.6, 14.9 | 28.2, 28.9, 28.3 |

The first row ran while the spread case started its 500 services, which probably overstates its cost. The
measured build also prefetched each link's upstream state, which the product does not.

## Capacity

Thousands of messages a second with affinity. In the first two runs the vCPUs waited 287 and 262 s, and the
machine's stalls set the p99. In the third they waited 28 s.

| | echo | game |
|---|---|---|
| nginx | 25, 9, 38 | 28, 13, 35 |
| rustls records, epoll | 2, 9, 80 | 2, 16, 103 |
| All but merged link writes | 2, 9, 76 | 9, 19, 76 |
| All | 6, 8, 95 | 7, 11, 134 |

The one usable run has 2.5 and 3.8 times nginx. That does not establish the target. The capacity with
spread services, and for chat, was not measured.

One run at 20,000 messages a second, at a load average of 80, gave these µs of the process per message. A worker
with spare time has short turns, so they overstate its cost at capacity.

| with affinity | Splice | nginx | HAProxy |
|---|---|---|---|
| echo | 29.9 | 34.1 | 31.2 |
| game | 10.5 | 32.9 | 34.7 |
| chat | 18.9 | 41.5 | not run |

## Other cases

Three alternating runs on a loaded machine. The new build had no LTO, and each version used its own SDK.

| | 0.1.0 | new |
|---|---|---|
| Idle bytes per connection | 8,265, 8,268, 8,270 | 5,345, 5,303, 5,315 |
| Bulk, Gbit/s | 5.22, 4.23, 4.67 | 5.64, 3.55, 4.67 |
| New connections a second | 2,455, 3,018, 2,964 | 2,266, 2,303, 2,733 |

New connections were 8 to 24% slower, and the cause was not isolated. The idle connections had exchanged too
few messages to use io_uring, whose request adds kernel memory.
