# Replicas of unmodified servers

**This is not built.** An unmodified server or an adapter cannot have a replica. This entry records an experiment, and the design that it suggests.

## The problem

Only event handlers have replicas, so the death of a host empties every ordinary server. The [image engine](image-engine.md) has a skeleton and tracks
written pages, and [replicas](replica-data-path.md) hold output until a checkpoint is acknowledged. The question was what periodic checkpoints of an image would cost.

The targets are for a stock Node chat with 2,000 clients and 200 MB:

| target | result |
|---|---|
| At most 30 ms added at p99 | **Missed** in every case. The best was 39 ms, at an interval of 20 ms. |
| At most 20% of the peak throughput | **Missed** in every case. That interval cost 53%, and 50 ms cost 37%. |
| A failover in 500 ms | Not measured. The estimate is [400 ms](#failover). |

## The experiment

`experiments/image-replicas/compare.py chat|game` runs `checkpoints.c` against a `ws` server on Node 20, which had 220 to 300 MB resident.
It does not use `splice-image`, whose freeze cannot repeat: a thaw ends the tracking, and a round copies a running program. It uses the same kernel interfaces.

A checkpoint stops the server with `SIGSTOP`, finds the written pages with `PAGEMAP_SCAN`, copies them, reads the remaining output, and resumes the server.
The pages then go over loopback TCP to a replica thread, whose acknowledgement releases that output. Only then can the next checkpoint start.
Latency lasts from the time at which a message was due until its release. After each run the replica's pages were compared with the server's, and none differed.

| traffic | each second |
|---|---|
| Chat | 3,200 direct messages, and 40 to rooms of 20 |
| Game | The same, and 200 of the clients play: 4,000 inputs, 6,000 updates, and writes to 4,800 blocks of 4 KB |
| Peak | The chat is replaced by 2,000 direct messages in flight. Each causes the next without waiting for its release. |

It omits descriptors, registers, files, TLS, the sidecar, the gateway and a real network. Each of them adds to the cost.

**The machine was loaded:** a 32-core EPYC VM with Linux 7.3, at a load average of 25 to 170. Each case ran five to seven times, for 10 s after a warm-up of 3 s.
Most runs show only the load, which raised the chat's p99 *without* checkpoints from 3 ms to as much as 3.9 s. `results.csv` has all of them. Its series 1 ran four
servers at a time, and series 2 eight. **The table has one run of each case,** the first, because those ran within two minutes at a load average of 25 to 36.

## Measured

*Output* starts a checkpoint as soon as output waits and the server has run for 1 ms. *Paced* also lets it run for four times the last pause.
The last two columns are differences from the run without checkpoints. That had a p99 of 2.9 ms and a peak of 35,700 messages/s for the chat, and 7.9 ms and 38,200 for the game.

| traffic | trigger | pause p50 / p99, ms | checkpoint p50 / p99, MB | MB/s | added at p99, ms | peak throughput |
|---|---|---|---|---|---|---|
| Chat | 20 ms | 4.6 / 12.6 | 3.1 / 21 | 169 | **39** | −53% |
| | 50 ms | 6.1 / 18.1 | 5.4 / 22 | 122 | 71 | **−37%** |
| | 100 ms | 7.1 / 14.8 | 7.7 / 23 | 89 | 120 | −41% |
| | Output | 4.1 / 10.6 | 1.1 / 6 | 192 | Falls behind | −86% |
| | Paced | 8.6 / 26.9 | 4.9 / 23 | 115 | 155 | −61% |
| Game | 20 ms | 5.5 / 13.1 | 5.0 / 17 | 268 | **45** | −59% |
| | 50 ms | 8.1 / 21.0 | 8.8 / 22 | 193 | 97 | −45% |
| | 100 ms | 10.6 / 28.5 | 12.7 / 23 | 145 | 133 | **−44%** |
| | Output | 4.0 / 11.1 | 0.9 / 6 | 164 | Falls behind | −88% |
| | Paced | 11.8 / 41.4 | 9.7 / 30 | 169 | 231 | −67% |

One later run of the chat was also fairly quiet. For 20, 50 and 100 ms it added 68, 70 and 127 ms, and cost 55, 37 and 26%. So the sizes repeat, but a p99 may be off by
a factor of two, and the order of 50 and 100 ms in throughput is not shown. The [prototype](image-engine.md) lost 32% at 50 ms with 100 connections.

- **A pause has a fixed cost of over 3 ms:** 0.2 to stop, and 3 to register and scan about 750 mappings. One scan for each run of adjacent mappings took 4.1 ms instead.
- **Triggering by output loses.** It suits event handlers, whose checkpoint costs only what changed. With 2,000 clients output always waits, so the server was stopped for 60% of the time.
- **Pacing loses too,** although it was expected to meet the 20% by construction. It does stop the server for 20% of the time. But a long pause delays the next
  checkpoint fourfold, which is then larger, and the running server is slower as well: a message at the peak took 43 µs of CPU time instead of 28.
- **The bytes are not the chat's data.** About 0.3 MB/s of output came with 169 MB/s of pages. The likely cause is V8's allocation and garbage collection, which was not examined.
- **A replica makes a server fragile on a busy host.** In most loaded runs at 20 ms, the server fell seconds behind its steady traffic.

## Computed

### Copying after the resume

The experiment has this variant, but all its runs were too loaded to compare. It also lacks the copy-on-write that would make it correct. These figures
instead subtract the measured median copy from the chat's runs above:

| interval | pause p50, ms | stopped at the peak | peak throughput, at best |
|---|---|---|---|
| 20 ms | 4.6 to 3.3 | 33% to 20% | −43% |
| 50 ms | 6.1 to 3.7 | 20% to 11% | −23% |
| 100 ms | 7.1 to 3.8 | 14% to 6% | −30% |

The last column is the running share of the time, divided by the measured increase in CPU time for each message. The same formula understates the measured losses
by 1 to 7 points. The output leaves no earlier, because the copy still precedes the acknowledgement. And a correct version needs synchronous write protection,
which blocks each write to a page that is not copied yet.

### Descriptors and the network

The product's freeze also scans the descriptors, which [took 9 to 12 ms](image-engine.md#the-pause-through-the-handover) for 2,000 connections. Another 10 ms in each
pause would stop the chat for 73% of the time at an interval of 20 ms, and for 32% at 50 ms. The runs with such a sleep fell behind, but all of them were loaded.

169 MB/s are 1.4 Gbit/s for one service. A checkpoint of 21 MB alone takes 17 ms at 10 Gbit/s. Compression and differences within pages were not tried.

### Failover

An event handler's failover [takes 386 ms](failover-timers.md), nearly all of it to detect the silence. A skeleton [needs 2 ms](image-pause.md) after a move's last record,
and may first have to apply one checkpoint. That suggests about 400 ms.

## The design to choose

**Take a checkpoint when output or an acknowledgement waits, but at most once in a fixed interval, and copy in the pause.** A busy server then behaves as with the fixed
intervals above, and an idle one costs nothing. The default would be 50 ms, and 20 ms an option for a server with spare CPU time and bandwidth. No interval meets both targets,
so `service get` would show the interval, the pause and the bytes. Copying after the resume can wait: it gains little beside the descriptor scan, and no latency.

The product lacks these parts:

| part | what is needed |
|---|---|
| A repeatable freeze | It must protect the pages again and resume, and must not detach connections. Each stop also ends an `epoll_wait` with `EINTR`, now many times a second. |
| A record of changed descriptors | Without it the scan dominates every pause. The relay knows which connections had traffic, but only the seccomp filter could report the other changes. |
| The skeleton as a replica | It applies each record on arrival, so a source that dies in a checkpoint would leave it inconsistent. It must buffer a checkpoint, and apply only complete ones. Queues, timers and registers wait for the promotion. |
| Output commit of outbound streams | They use [a tunnel of their own](outbound-sessions.md), outside the holder's gate. Their data, connects, closes and acknowledgements must wait too. Each query to a database then takes up to an interval longer. |
| Files | A file that is being written is [read whole in the pause](image-working-directory.md), so a checkpoint needs the written ranges. The replica must apply them together with the memory. Writes to a shared path cannot be undone, so they refuse the replica. |
| The rule for direct connections | They end with the host, and their peer may have seen output that the replica never had. Refuse the replica, unless the destination is declared resettable. A failover then resets those connections, and their effects may repeat. The same holds for outbound UDP. |
| Causes that appear later | Whatever refuses a move also prevents a checkpoint, and so holds all output. The replica must then be dropped, with the cause in `status`. |
