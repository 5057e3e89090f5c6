# The process image engine

**Problem.** None of 16 ordinary servers could move in 0.4.0. A library cannot list a runtime's state, but the kernel's state of a process
is finite. The target was a pause of 15 ms with 2,000 connections and 250 MB, without root, and no cost between moves.

## CRIU, or an engine of our own

CRIU 4.2.1, dump plus restore on tmpfs without a network, on two cores with Linux 7.3. Medians of three, in ms:

| heap, connections | Node `ws` | uvicorn | Go | Redis |
|---|---|---|---|---|
| small, 10 | 48 | 60 | 26 | 32 |
| small, 2,000 | 291 | 293 | 246 | 261 |
| 200 MB, 10 | 448 | 338 | 349 | 369 |
| 200 MB, 2,000 | 662 | 610 | 564 | 590 |
| 200 MB, 2,000, lazy restore | 444 | 423 | 404 | 413 |

That is 0.12 ms per connection and 1.5 ms per MB. Its pre-dump needs soft-dirty bits, which that kernel lacks, and it creates every socket
inside the pause. Debian's 3.17 did not run. A lazy restore also makes the target depend on the source after the release.

A prototype built the target ahead, and copied while the program ran. Median pause of 25 moves at 5,000 requests/s, on six cores:

| heap, connections | Node `ws` | asyncio | Go | Redis | Java |
|---|---|---|---|---|---|
| 4–77 MB, 10 | 2.6 | 1.6 | 1.8 | 1.6 | 3.7 |
| 238–437 MB, 10 | 6.6 | 2.4 | 3.0 | 2.5 | 4.4 |
| 238–437 MB, 2,000 | 11.8 | 12.2 | 11.3 | 11.4 | 13.4 |

Without the rounds, Node paused for 93 ms. At 1 Gbit/s, Redis paused for 21 ms, and Node for 169 without converging. Tracking and copying
every 50 ms cost a saturated Redis 9%, Go 11% and Node 32%. So nothing is tracked between moves, and an image has no replica.

## What changed from the prototype

| subject | prototype | now | reason |
|---|---|---|---|
| Control area | A shared memfd, mapped for the program's life | Private memory, mapped during a move | A `fork` would share it, and `/proc/self/maps` showed it. A batch costs one more write and read. |
| Unread input | Read out of the socket, and put back after an abort | Peeked at, with sequence numbers | An abort has nothing to undo. |
| New connections | `connect` and `accept`, 15 µs | `TCP_REPAIR`, 13 µs | It needs no listener, so it also serves outbound and local connections. |
| Clocks | Eight round trips | One sample, and the wall clocks for its transit | It needs no round trip. The target waits if it is still behind at the end. |
| Interrupted calls | The instruction pointer was rewound | The kernel's own restart codes | A pending handler must end `pause` with `EINTR`. |
| Child processes | Refused | `clone` with `CLONE_VM`, then `execve` of a stub | A `fork` would copy the parent's page tables, and write-protect its pages. |

`seccompiler` has neither user notifications nor conditions on the instruction pointer, and `libseccomp` is a C library. So 100 lines compile
the filter. `nix` provides ptrace, but its `Signal` type cannot hold a real-time signal, so waiting and delivering are raw calls.

## The pause

The engine alone, from the freeze to the activation, with 250 MB and 2,000 connections in a release build. **The 32 cores had a load average
of 85 to 165,** so these figures mostly show waiting for a CPU, and the target of 15 ms is not shown yet. Runs of 21 moves, in ms:

| version | minimum | median | maximum |
|---|---|---|---|
| 4 scan threads, 24 calls per socket, tables compared by lookups | 22.8, 23.7 | 33.9, 37.2 | 53, 56 |
| 8 threads, 22 calls, tables compared by a merge | 15.9, 21.3 | 30.6, 34.0 | 40, 61 |

The three changes were measured only together, and the load hides their gain. The medians of the second version's steps were 0.5 for the
stop, and then concurrently 2 for threads, 19 for descriptors and 22 for memory. The target needed 0.6.

The cost of one call on each of 2,000 sockets, as CPU time on the loaded machine, in ms: `pidfd_getfd` with `close` 3.0, `TCP_INFO` 1.7,
`fstat` 1.6, an integer option 1.1, `poll` 1.0, `FIONREAD` 0.9, and `getppid` for comparison 0.4. For 250 MB, `PAGEMAP_SCAN` took 0.6
and `smaps` 8.8.

`smaps` is the price of exact mapping flags, and it grows with the resident memory. No other interface reports them, and the file cannot be
read from an address. Reporting `madvise` through seccomp would spare it for quiet programs, but V8 calls that for every mapping, and a
notified call can fail with `EINTR`. Sending the pages before the flags would hide only the pages' own time. Neither was built.

## The pause through the handover

`workloads/image-move.toml` has the target's shape: 2,000 TLS connections and 250 MB, of which 1% is rewritten each second. On an idle 32-core
EPYC, in alternating runs of ten moves, the clients' stall in ms was:

| build | p50 | p99 |
|---|---|---|
| The first one with the benchmark | 31.0, 36.6, 31.5 | 43.5, 47.6, 42.2 |
| With the permanent tracer and stable inode numbers | 34.8, 35.1, 31.7 | 47.1, 50.9, 44.3 |

**The target of 15 ms is missed by a factor of two.** The wrong guess above was that the load explained it. One run at a load of 20 had
a stall p50 of 36.1 and a median pause of 33.1. In two of its pauses the stop took under 1 ms, the descriptors 9 and 12, and the memory 27 and 22,
for only 0.6 and 0.4 MB of changed pages. The target needed 2. So the memory's scan decides the pause, and after it the descriptors.

A way to spare `smaps` is open now that reported calls cannot fail: report the calls that change a mapping's flags, and reuse the last round's
flags if there was none and `maps` is equal. [Another way](image-pause.md) was built instead. Each round also stops the server for 8 to 13 ms to list its descriptors.

The benchmark's server cannot keep a connection to the coordinator, since that would refuse its moves. Carrying it through a gateway would
let the gateway's faults hit the measurement, so it makes a short connection for each report. It recognizes a move by a socket's new cookie.
The thread's CPU time, which starts from 0, was the first idea, but the restore itself may use more than the thread had.
