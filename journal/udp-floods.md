# UDP floods beyond one core

## Problem

The limits on new flows bound a flood's memory, but they apply after the worker has read a datagram. Once input outruns the worker, the socket's queue
overflows, and the kernel drops the established players' datagrams with the rest. Those must be told apart before the queue, and without root.

## Options

They were compared by reasoning. Only the last was built.

| option | result |
|---|---|
| A connected socket for each flow | A descriptor and over 1 KiB for each flow. Older kernels search a port's sockets linearly. |
| An eBPF selector with a map of flows | Exact, but most distributions refuse eBPF without privilege. |
| A second `SO_REUSEPORT` socket for unknown sources, with a classic selector | It also protects the first milliseconds of a flood. But each new flow needs a new program, a flow's datagrams are reordered as it changes sockets, and the indexes break with `reuse_port`. |
| **A classic socket filter, only during a backlog** | No cost without a flood but one `getsockopt` for each full batch. One queue keeps the order, and upgrades and evacuations stay as they are. |

Classic BPF has no maps, so the set of flows is part of the program: a binary search over a keyed hash finds one of up to 1,200 words of a Bloom filter.
The worker replaces it every 100 ms, with a new key.

## How much of the rest passes

A fixed rate would throttle a legitimate heavy flow for good, once it had been demoted. So the share falls to a quarter in each interval with a backlog, and grows by a
tenth in each without one. A worker that is often descheduled thereby admits less.

A flood from one address, or from a thousand, consists of established flows. So at five eighths of the buffer, the flows that cause the backlog lose their protection: first the heavy ones,
and otherwise the young ones. The kernel frees a queue's memory in steps of up to a quarter of the buffer, which rules out judging by its growth.

## Result

20 players sent 50 datagrams a second each, beside three flooding processes, for 5 s on loopback. Each row is one run of each debug build, at a load average of 115 on 32 cores.
A release build was not measured.

| sources of each process | flood before; after, datagrams a second | players' datagrams lost before | after |
|---|---|---|---|
| 1,000,000 | 180,000; 237,000 | 1,900 of 3,880 | 0 of 4,360 |
| 1,000 | 225,000; 275,000 | 2,478 of 4,040 | 0 of 3,640 |
| 1 | 291,000; 331,000 | 2,400 of 4,340 | 0 of 4,360 |

**Cost.** A wave of over a thousand new players that outruns the worker also triggers the filter, and most of their first datagrams are then dropped for 0.3 s or more.

**Tests.** `tests/test_udp_flood.py`, and the unit tests of `udp/flood.rs` and `source_filter.rs`.
