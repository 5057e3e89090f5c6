# Clients that stayed stalled after a pause

## Problem

Survivors of a pause must flow within 2 s of its end. The shipped workloads passed, because their clients
get two broadcasts a second and send little. Random workloads with other traffic failed, for two reasons.
All figures count messages that were later than that, in one run on a shared machine.

## QUIC clients in backoff

A paused gateway's UDP socket overflows. A client doubles its probe timeout after each lost probe, so it
may wait as long again as the pause has lasted, unless the gateway sends it something.

3,000 clients with 0.5 echoes and 2 pushed messages a second, both Poisson:

| pings after the pause | 3 s pause | 4 s | 5 s | 8 s | 12 s |
|---|---|---|---|---|---|
| None | 18 | 24 | 38 | 98 | 58,951 |
| 2, 400 ms apart | 0 | | | 56 | |
| 4, 250 ms apart | 0 | 0 | 0 | 32 | 42,664 |
| 5, 400 ms apart (chosen) | 0 | 0 | 0 | 0 | 43,506 |

We expected two pings to suffice: one to get an answer, one to acknowledge it. But packets that waited in
the socket give both ends a round-trip sample as long as the pause. The client then detects a loss only
by three later packets, and quinn adds an acknowledgement to a ping only once per round trip.

At 12 s the failures are mostly probes, at 100 messages a second. We attribute that to the same sample,
which slows the pacing of both ends, and did not fix it. The gateway would need receive timestamps, and
cannot correct the client's estimate.

## TCP clients whose segments were dropped

Flow control should hold a client whose gateway does not read. But `nstat` showed 121 receive queue drops
among 200 clients, which then waited in retransmission backoff and ignored the window update.

The kernel chose a window scale of 1,024 bytes, for its 32 MiB `tcp_rmem`. It rounds each advertised
window up to that and never shrinks one, so small segments push the window past our fixed buffer.

Sockets of ten with a drop, in `experiments/receive_window.py`:

| setting | 32 or 100 bytes a write | 300 or 1,000 | 1,500 or more |
|---|---|---|---|
| As before | 10 | 10 | 0 |
| Half the window limit on the accepted socket | 10 | 10 | 0 |
| A 2 MiB limit on the listener, so a scale of 32 bytes (chosen) | 10 | 0 | 0 |

2 MiB is the largest buffer that a client can get anyway. With 200 clients that upload 30 kB/s through a
pause or read stop of 12 s, four runs went from between 6,032 and 16,682 late messages to none. A client
that fills the buffer with over 100 kB of tiny writes still has one dropped.

Enlarging a blocked socket's buffer by 48 KiB and setting its window limit to the minimum, after 64 to 98 kB of unread
input, did not help: with writes of 33 or 100 bytes, two or three of three sockets still had a drop.

[Letting the buffer follow its queue](bugs/tcp-stall-after-pause.md) removes most of those drops.

## What remained in 0.2.0

We logged each late message of the workloads that still failed.

| workload | late clients | evidence |
|---|---|---|
| QUIC with rebinding, 12 s gateway pause | One probe, by 4.3 s, with the same count of late messages in every run | It passes without rebinding. The pings go to the port that the client has left. |
| TCP, 20 s gateway pause | 4, by up to 5.6 s | A run in its own network namespace had 4 `TCPRcvQDrop`. |
| Mixed, 8 s source pause | One WebSocket client, by 0.6 s | Likewise 8. A 256 MiB budget does not cure it. |

For the 12 s QUIC case above, `experiments/quic-discard-after-pause.patch` drops the packets that waited
in the socket, so that neither end gets the long round-trip sample. We expected that to cure it.

| three runs each, side by side | late messages |
|---|---|
| Keep the packets (chosen) | 39,887 to 47,598 |
| Drop them | 106,170 to 118,412 |

So the sample is not the whole cause. quinn sends no acknowledgement while it has data that its congestion
window blocks. A busy client fills that window in the pause, and then cannot answer a ping before its own
probe timeout. We read that in quinn's source and did not trace it. Dropping would also lose clean closes.

## Busy QUIC clients

`experiments/quic-long-pause.toml` pauses a worker with 1,700 QUIC clients for 12 s. Three changes, each switched off
in turn, without rebinding. Each cell has seeds 1 and 2, on a busy machine.

| variant | late messages | resets |
|---|---|---|
| None of them | 11,505; 8,362 | 19; 47 |
| Only a 32 MiB socket buffer | 0; 731 | 44; 24 |
| Also discard round-trip estimates above 300 ms | 0; 0 | 0; 0 |
| The buffer, and send nothing until the socket is empty | 0; 0 | 0; 0 |
| Both of those, with the 4 MiB buffer | 0; 22 | 0; 0 |
| All three (chosen) | 0; 0 | 0; 0 |

Two of the seed 1 runs without late messages were invalid, with a generator lag of 5.2 and 5.7 ms. We did not trace the
resets. Acknowledging the backlog piece by piece gives a client many round-trip samples as long as the pause, and it paces
by their mean. One acknowledgement at the end gives it one. We keep both measures, because each corrects one end.

**With rebinding, gate 5 still failed.** At 12 s, late messages fell from 23,235 to about 12,500. At 4 s, two seeds had 18
and 1,044, against 138 and 126 before, which shows no gain. No packet is dropped any more, and the same workload passes
without rebinding. From quinn's source: a client that has filled its congestion window sends nothing but probes, at
doubling intervals. If its port changes after the last one, the gateway cannot learn the new port before the next.
We did not confirm that for each late client. Granting less flow-control credit than a congestion window would leave
the client able to send. At first we did not build that, because it slows every upload and does not cover datagrams.

## Busy QUIC clients that rebind

`experiments/quic-rebind-trace.patch` logs when each late client changed its port, first sent from it, and got data. One run had two causes.

| late busy clients | evidence | cause |
|---|---|---|
| 20 | Each sent nothing from its new port for up to 6 s, and got data within 1 ms of its first packet. | A full congestion window, as we had read in quinn's source. |
| 1 | It had sent from its new port 11 s before the pause ended, and still got no data for 4.4 s after it. | quinn times a path's validation from the packet's receipt, but we send nothing until the backlog is read. It then returns to the old port. A unit test reproduces that. |

The gateway cannot reach the first kind, so it must prevent them.

| option | result |
|---|---|
| Suspend a connection's timers until its address from the backlog answers, for at most 3 s | Chosen. Alone it left 9,943 late messages against 8,885, all of the first kind. |
| A shorter probe timeout | Not built. The intervals double, so the last one is as long whatever the first was. |
| 2 KiB of connection credit for everyone | Passed gate 5 in one run, but limits a client to 2 KiB for each round trip. |
| 3 KiB while a client sends small messages slowly, and the whole window at its first burst | Passed gate 5 together with the first row, but broke two tests. See below. |

Late messages for seeds 1, 2 and 3, with the builds in alternation on an 8-core virtual machine:

| pause | before | with withheld credit |
|---|---|---|
| 4 s, with affinity | 41; 26; 9 | 0; 0; 0 |
| 8 s | not run | 0; 0; 0 |
| 12 s | 18,166; 7,219; 7,094 | 0; 0; 0 |

Four of the nine new runs, and one old one, were invalid, with a generator lag of 5.4 to 34 ms. The gateway's CPU time for each
message was 0.94 to 1.03 times the old one.

The price follows from the design, and we did not measure it: a burst above about 3 KiB takes one more round trip, if it is a raw QUIC
connection's first or follows 29 KiB of small messages. These clients can still stall:

- Senders of datagrams, of bulk data, or of messages much below 32 bytes.
- WebTransport clients during their first 29 KiB. They start with the whole window, because streams that precede the request are not read.
- A client that does not notice its new address, as behind a NAT. It sends only at its next keepalive or probe, and its probes now start to back off
  earlier. The benchmark's clients send a ping when they rebind.

**That version was removed.** Two existing tests failed with it, and each showed a real cost.

| test | cause |
|---|---|
| A client that receives nothing could no longer send 5,000 bytes. | Every client started with 3 KiB, so an ordinary first request took two round trips. |
| A flood of small packets for a paused stream missed the limit that drops them, in 1 run of 5. | It sends 1,000 bytes every 20 ms, which counted as slow. We infer that it then overran its 3 KiB whenever the gateway was 60 ms late. An honest client at that rate would have stalled. |

## Withholding credit from fewer clients

Both tests pass unchanged with these rules, the flood in 10 runs of 10.

| rule | reason |
|---|---|
| A client starts with 6 KiB. | Credit cannot be withdrawn. A client of 1.3 kB/s is down to 3 KiB after 2.4 s. From 12 KiB, the initial congestion window, it would take 7 s. |
| Above 20 kB/s, or 512 bytes for each round trip, it gets the whole window. | 3 KiB then covers a delay of at least 150 ms. The threshold was 50 kB/s. |
| Below 256 bytes a second it gets the whole window too. | It would not use 3 KiB in 12 s. So a chat client pays for a burst only within its first KiB. |
| A stream that waits for its service releases the credit at once. | It must not stop the connection's other streams. |

With a pause of 12 s, seeds 1, 2 and 3 had no late message and passed every gate, on a machine at a load average of 60. The build before had 7,728 with seed 1.
One run of each build was invalid, with a generator lag of 5.2 and 5.3 ms.

The three kinds of client above can still stall, and so can one that has sent less than 29 KiB since it last had the whole window. No gateway can
reach a client that has sent nothing from its new address, and QUIC has no credit for datagrams.

## What withheld credit costs real clients

**It deadlocked a client that waits for credit for a whole message.** quiche's `stream_writable` does that: it sends `DATA_BLOCKED` and no data, and only data
released the credit. A quiche 0.24 client never sent 8,000 bytes after one small message, nor 4,000 bytes after 40 of them. Both work on 0.2.0.
`DATA_BLOCKED` now releases the credit too. A client that waits without sending that frame, which RFC 9000 recommends, still waits for good.

Milliseconds until a burst was echoed over a path of 50 ms, as the range of three alternating runs on a busy machine. The new gateway was a debug build without that fix.
Steady clients first sent 200 bytes every 33 ms: 40 times with aioquic, and 180 times with Chromium.

| client | burst | 0.2.0 | with withheld credit |
|---|---|---|---|
| aioquic, new | 5 kB | 55–62 | 55–61 |
| | 10 kB | 72–74 | 112–113 |
| | 30 kB | 120–129 | 170–175 |
| | 100 kB | 248–289 | 277–302 |
| | 1 MB | 548–604 | 573–622 |
| aioquic, steady | 5 kB | 52–64 | 109 |
| | 30 kB | 112–121 | 165–197 |
| Chromium's WebTransport, new | 10 kB | 55–58 | 55–68 |
| | 1 MB | 480–526 | 501–514 |
| Chromium's WebTransport, steady | 5 kB | 53–58 | 108–112 |
| | 30 kB | 128–129 | 175–178 |

So the price is one round trip, as designed.

**A busy client that waits silently for a whole message's credit** sends the same packets as one that will change its address in the next pause. The first needs more credit
than a congestion window holds, and the second less, so no rule serves both. A periodic release was rejected by calculation: at 1.3 kB/s, each leaves the client unprotected for 22 s.
