# Reconnect waves

## Problem

A dead gateway's clients return together, and retry. Of 50,000 TLS clients, one worker of 0.2.0 served 274 in 60 s:
its full queue displaced the oldest handshake, which was the one just signed. A QUIC wave delayed established QUIC
clients by 1.7 s at p99, because Initial packets shared their socket.

Figures are from `splice bench wave --clients 50000`: one worker, ECDSA P-256, X25519, loopback, retries after 0.2 s
and 20,000 descriptors for each process. Goodput is relative to the same build's handshake rate in the same run.
Unless noted, they are three runs on an otherwise idle 32-core machine that ran up to three cases at once.

## TLS

Protecting signed handshakes is not enough. 50,000 clients that retry after 0.2 s offer 250,000 connections a second,
and refusing those would take several cores.

| design | goodput, one run each on a busy machine |
|---|---|
| 4,096 wait. Refusals get a sixteenth of the time, and the kernel drops the rest. | 54%. We attribute it to clients in SYN backoff, and have no timeline of that run. |
| As many wait as there are descriptors | 28%, with 412,000 refusals: those near the descriptor limit were not rationed. |
| The same, with those refusals rationed (chosen) | See the results. |

A delayed queue serves its newest client first. In order of arrival, every signature would go to the client that is
closest to its timeout. The ration is lifted while one source floods a full queue and others arrive too, because only
accepting can find them.

## QUIC

A second socket for each worker takes the long-header packets whose ID is not one of a connection's, and is read
only in the handshakes' slice. A Retry has a longer ID, so its answer goes there too. We first left `reuse_port` with
one socket: 50 MB of Initial packets then queued ahead of established clients, for up to 1.6 s.

| what happens to an attempt that cannot be signed yet | result |
|---|---|
| Drop it, as 0.2.0 did | 40%. Clients retransmit after 1, 3 and 7 s. |
| Keep the packet, and sign later | Not built. 60 MB for a wave, signatures for clients that have left, and a first round trip of seconds. |
| Keep its header, and send its Retry when a signature is near | Chosen. The answer proves that the client is still there. |

## Results

| wave | goodput | established p99 before, and during |
|---|---|---|
| TLS, 0.2.0 (one run) | 0% | 3, 6 ms |
| TLS | 83, 86, 87% | 2 to 5, 18 to 22 ms |
| TLS, with a signing thread | 80, 85, 89% | 1 to 2, 24 to 28 ms |
| TLS from 4 addresses | 46, 47, 52% | 5 to 6, 8 to 9 ms |
| TLS, clients give up after 1 s | 58, 65, 66% | 4 to 7, 11 to 17 ms |
| QUIC, 0.2.0 (one run) | 40% | 3, 1,696 ms |
| QUIC | 73, 78, 89% | 1 to 4, 10 ms |
| QUIC, 80 ms round trip | 84, 84, 85% | 5, 10 ms |
| QUIC, clients give up after 1 s | 40, 47, 48% | 5 to 6, 8 to 9 ms |

Those runs showed two faults, which we fixed afterwards. The TLS p99 rose because each growth of the descriptor table
waits for an RCU grace period, so the table is now allocated at the start. The wave from 4 addresses sat exactly at the
threshold of pressure, where refusals were not rationed. One run of each on a busy machine: the p99 went from 7.6 ms
before the wave to 9.4 ms during it, and the 4 addresses took 13.5 s and 16,000 failed attempts instead of 26 s and 460,000.

The goal of 85% is missed on QUIC, whose wave pays for a Retry that the base rate does not. It is also missed when
clients give up after 1 s. They then make 320,000 to 850,000 attempts, and each is accepted or read before it can be
skipped. We did not profile those runs.

## A time budget or signing threads

`experiments/signing-threads.patch` runs the step of each TLS ClientHello on another thread.

| | connections a second | for each core |
|---|---|---|
| A slice of 1 to 2 ms in the worker (chosen) | 4,183 to 4,334 | 4,179 to 4,322 |
| One signing thread | 6,169 to 6,690 | 3,601 to 3,878 |

The thread costs 13% more CPU time for each connection, and did not lower the established p99, although the descriptor
table's stalls dominated that in both. A gateway has a worker
on every core, so there is no spare one. quinn signs inside `Endpoint::accept`, so QUIC could not use the thread.

## New connections for each core

The roofline is X25519 and one signature, measured in the same run: 18,100 a second, or 27,200 with resumption.
A connection includes its stream, one echo and its close. Medians of three alternating runs, with their ranges:

| | 0.2.0 | now | ratio | of the roofline |
|---|---|---|---|---|
| TLS | 4,276 (4,061 to 4,547) | 4,623 (4,552 to 4,867) | 1.08 | 26% |
| TLS, resumed | 4,911 (4,893 to 5,142) | 5,177 (5,134 to 5,199) | 1.05 | 19% |
| QUIC | 2,856 (2,819 to 2,986) | 3,021 (2,978 to 3,175) | 1.06 | 17% |
| QUIC, resumed | 3,242 (3,222 to 3,298) | 3,324 (3,124 to 3,334) | 1.03 | 12% |

The goal was 1.3, and only the first gain clearly exceeds the ranges. We made three changes, and measured only their
sum: HKDF on a cached HMAC key, the same for QUIC's Initial keys, and a slice of at least 1 ms instead of 0.2 ms, so that
handshakes share link writes. A profile after the first, on a busy machine:

| share | TLS | QUIC |
|---|---|---|
| Kernel, with loopback delivery and wake-ups | 39% | 25% |
| X25519 and ECDSA | 21% | 14% |
| libc, mostly the allocator | 12% | 16% |
| SHA-256 and HMAC | 4% | 9% |

No other function exceeds 2.2%. Not tried: another allocator, deriving Initial keys once instead of three times, and
keeping a socket's epoll registration after its handshake.

## Clients that give up

Profiles of waves with a timeout of 1 s showed where the goodput went. On QUIC, `recvmmsg` took 11% and the deferred queue's maps about 9%,
and the key exchange's share was half of that in other waves. A client's `CONNECTION_CLOSE` also moved its attempt to the front. On TLS, a closed connection
was never the newest, so it kept its descriptor until its timeout.

Single runs on a noisy 8-core virtual machine:

| design | TLS | QUIC |
|---|---|---|
| Before | 72% | 37% |
| Remove closed connections at once. Send no Retry after a close, and steer answers to a Retry to the connections' socket. | 47% | 38% |
| That, and ration the input while signatures wait (chosen) | 91% | 87% |

We expected the second row to help. But freeing descriptors lifted the ration of accepts, so the worker accepted every attempt. The kernel
drops an attempt for nothing, so TLS now also rations while over 1,000 clients a second give up, and QUIC reads for an eighth of the signatures' time.

## Fewer sends and derivations

That machine's speed varied by 1.6 times, so the measure is X25519's share of the profile, which rises as everything else shrinks.
Each cell has three runs.

| build | TLS | QUIC |
|---|---|---|
| Before | 16.4, 17.0, 19.7% | 10.1, 10.5, 12.3% |
| All changes (chosen) | 17.6, 19.2, 24.3% | 12.8, 13.9, 14.9% |
| Without `MSG_MORE` on the ticket, which then shares no segment with the first response | 18.2, 19.8, 20.3% | |
| Without one derivation of Initial keys instead of four | | 12.1, 12.8, 13.1% |
| Without one MTU probe instead of up to four | | 12.9, 13.8, 14.0% |
| With `glibc.malloc.mxfast=0` | 18.8, 21.9, 23.0% | 12.4, 12.8, 14.5% |
| With `glibc.malloc.tcache_count=1024` | 18.1, 22.2, 23.7% | 13.0, 13.8, 14.6% |

Most single effects are within the noise. `MSG_MORE` lowered `sendto` from 29% to 23% of a profile. Two changes have no row: the `hmac` crate, whose
context is small, for the key schedule and connection IDs, and trimming an Initial's padding, which quinn parsed byte by byte for about 3%.
The single MTU probe was removed again: a path below 1,452 bytes, as through PPPoE or a VPN, kept 1,200 for good. quinn has no setting that tries the
largest size first and searches after a failure. jemalloc by `LD_PRELOAD` gave 0.86 to 1.15 times the rate in four pairs, so the allocator stays.

What remains on TLS is 41% kernel (sends 23%, receives 6%, close 4%, `epoll_ctl` 3%) and 8% libc. On QUIC it is 25% kernel and 17% libc. In both,
10% is waking the clients, which only loopback charges to the gateway.

## Results after both

This build still had the single MTU probe.

Three alternating runs on an idle 32-core machine. Connections a second for each core:

| | 0.2.0 | now | ratio of medians | the same in 7 runs on the noisy machine |
|---|---|---|---|---|
| TLS | 4,514; 4,726; 4,796 | 5,058; 5,184; 5,442 | 1.10 | 1.05 |
| TLS, resumed | 4,668; 5,033; 5,291 | 5,806; 6,199; 6,398 | 1.23 | 1.25 |
| QUIC | 2,805; 2,868; 3,215 | 3,877; 3,885; 3,993 | 1.35 | 1.33 |
| QUIC, resumed | 3,070; 3,322; 3,547 | 4,408; 4,488; 4,598 | 1.35 | 1.21 |

The five waves ran at the same time there, so they competed more than in the first table.

| wave | goodput | established p99 before, and during |
|---|---|---|
| TLS | 79, 84, 88% | 1 to 5, 8 to 11 ms |
| TLS from 4 addresses | 80, 83, 93% | 2 to 4, 8 to 10 ms |
| TLS, clients give up after 1 s | 71, 77, 77% | 2 to 5, 8 to 9 ms |
| QUIC | 70, 74, 75% | 2, 10 to 13 ms |
| QUIC, clients give up after 1 s | 68, 75, 77% | 2 to 5, 9 to 11 ms |

Every median still misses 85%, and TLS misses 1.3. The wave from 4 addresses had 83% before these changes too, in one run. The plain QUIC
wave's ratio did not improve. We did not repeat the wave with a round trip of 80 ms.

## With the MTU search restored

Three alternating runs on an idle 32-core machine, two cases at a time. Connections a second for each core:

| | 0.2.0 | now | ratio of medians | of the roofline |
|---|---|---|---|---|
| QUIC | 3,081; 2,981; 3,196 | 3,581; 3,661; 3,477 | 1.16 | 20% |
| QUIC, resumed | 3,182; 3,208; 3,593 | 3,620; 3,805; 3,974 | 1.19 | 14% |

So about half of the gain to 1.35 was the single probe, and QUIC misses 1.3 too. A connection of this benchmark lives for one echo, which gives its probes the most weight that they can have.

| wave | goodput | rise of the established p99, in the worse protocol |
|---|---|---|
| TLS | 87, 92, 100% | 5.8, 6.5, 4.7 ms |
| QUIC | 86, 80, 81% | 10.8, 8.2, 9.3 ms |

No change was aimed at these ratios. Two waves shared the machine instead of five, and QUIC's base rate is lower. The other three waves were not repeated.

A profile during a QUIC wave, on a busy machine, has 25% kernel, 20% libc (13% allocator), 10% X25519 and 5% SHA-256. On TLS it has 35% kernel, 13% libc and 16% X25519.
That QUIC wave also left the worker idle for 3 s before its last 1,552 clients. We guessed that the kernel had dropped all of their attempts, and tried
`experiments/quic-attempt-buffer.patch`. Three runs each, at a load average of about 30, which makes the base rate unreliable:

| | seconds to serve all | if clients give up after 1 s |
|---|---|---|
| Unchanged (chosen) | 19, 21, 45 | 19, 23, 32 |
| 32 MiB for the attempts' socket instead of 4 | 18, 20, 32 | 53, 53, 55 |
| Twice the time for reading attempts | 18, 23, 30 | 22, 22, 34 |

Neither gains beyond the noise, and the idle period did not recur. The larger buffer more than doubles the second wave, presumably because its attempts are stale when they are read.
