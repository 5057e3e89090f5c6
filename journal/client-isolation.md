# Isolating clients inside an instance

## Problem

Release 0.1.0 bounded bytes, but not events, and delivered everything in arrival order.

| load | result in 0.1.0 |
|---|---|
| One WebSocket sends 140 kB/s of one-byte messages to a sidecar service that takes 1 ms for each | Others waited 30 s, and every move aborted. The quota counted only payload, so minutes of work stood ahead of `Freeze`. |
| One QUIC connection opens and ends empty streams | The sidecar grew to 540 MiB and exited. Opens use no credit. |
| 300 clients declare a message of 1 MiB and send 5 kB of it | Their reservations filled the reassembly space, and other clients' messages stalled. |
| Services hang one after another during uploads | Each log took a part of what remained, until a healthy tunnel had no space. |

## Design

**In the SDK**, a client's first eight events in a turn go straight to the service, with no copy. Further
events wait in its queue. Queues are served round-robin for 40 µs or one round in each turn, and travel in
the checkpoint. A large queue pauses that connection's datagrams or opens at the gateway, with a frame that
0.1.0 ignores. A frozen instance cannot send that frame, so the gateway also keeps at most 1,024
unacknowledged events of a connection.

**In the sidecar**, a fixed event quota fits no service: 32 events are 32 ms for one and 32 µs for another.
The sidecar times a `Ping` after each batch, and keeps 0.2 ms of each client's work and 25 ms of all work in
the socket. The clients that pause in one turn share one `Ping`.

**Reassembly** charges what has arrived while the space is under half full. Beyond that it reserves whole
messages, because growing in steps throughout deadlocks once every message holds a part.

**Logs** each have a guaranteed share of a quarter of their pool. In a unit test, a flowing tunnel still
sends beside 1,000 stalled ones.

| option | outcome |
|---|---|
| Close a connection that floods | Rejected on paper: a slow service would lose honest clients. It remains the last resort behind a 0.1.0 gateway. |
| Stop reading the link | Rejected on paper: it stalls every client of that gateway, and the move's own messages. |
| Shrink the chunks of a byte stream whose handler is slow | Rejected on paper: a handler with a fixed cost for each call would lose most of its throughput. |
| Return to a large sidecar quota while every active client pipelines | Built later; see the last section. |

## What went wrong

- The first version paused a connection's opens and datagrams together. A datagram flood then kept the same
  client's finished upload at the gateway until the linger timeout. They now pause separately.
- A ping flood still delayed others, with a median of 4.2 ms against 0.2 ms. Each pong was a tunnel frame of its
  own, which probably cost the gateway more than the instance. Consecutive writes to one stream now share a
  frame, and the next run's median was 0.26 ms. The machine was less loaded in that run.

## Results

The machine had 32 cores and a load average of 60 to 150, so tails are mostly scheduling noise.

`scripts/measure_isolation.py`, one run of the final code. Each cell is p50 / p99 of another client's round
trip, in ms. The Python service takes 0.5 ms for each event. No instance's heap passed 4 MiB.

| flood | Rust, alone | Rust, flooded | Python, alone | Python, flooded |
|---|---|---|---|---|
| Empty messages | 0.33 / 1.19 | 0.27 / 1.46 | 1.10 / 3.22 | 1.48 / 2.00 |
| Pings | 0.30 / 1.79 | 0.26 / 3.46 | 0.93 / 1.21 | 1.02 / 4.89 |
| Empty fragments | 0.29 / 3.13 | 1.38 / 6.43 | 0.83 / 3.31 | 1.17 / 3.92 |
| Datagrams | 0.31 / 1.98 | 0.24 / 0.54 | 0.97 / 1.26 | 1.61 / 3.60 |
| Empty streams | 0.28 / 0.44 | 0.31 / 2.94 | 1.17 / 2.84 | 1.80 / 6.23 |

The median is within 2x in nine of ten cases, and p99 in only five. The p99 without a flood varies by 7x
itself, so **the target of 2x at p99 is not shown**. It needs a run on an idle machine.

CPU time of the instance and its child for each WebSocket echo, in µs, in three alternating runs. Both sidecars
ran the Python library of 0.1.0. In the uneven load, client number n of 300 sends max(1, 30 / n) messages in each
round. In the pipelined load, four clients send 1,000 each.

| service and load | 0.1.0 | now |
|---|---|---|
| Rust, uneven | 3.74, 2.10, 3.11 | 2.52, 3.15, 2.66 |
| Rust, pipelined | 0.59, 0.47, 0.47 | 0.65, 0.54, 0.46 |
| Python, uneven | 11.5, 9.7, 10.2 | 9.0, 10.2, 9.5 |
| Python, pipelined | 3.3, 3.2, 3.3 | **4.1, 9.7, 7.8** |

Before writes shared frames, and under more load, Rust cost 3.6, 7.8 and 10.4 against 2.5, 3.5 and 3.1 when
uneven, and 0.9 against 0.4 to 0.9 when pipelined.

## Larger batches for clients that pipeline

The last row was a real cost. The wake-ups of a round trip counted as the service's work, and on a busy machine
they alone fill 0.2 ms, so quotas shrank to a few events. Two changes followed:

1. While every active client has had a whole quota of events waiting, a quota lasts 4 ms. A client that then sends
   a single message waits that long once, and restores the short quotas for 10 s.
2. Every 50 ms the paused clients wait for one more, empty batch. A short quota lasts three times that batch's round
   trip longer, which is at most 1.5 ms. Another client's message pays about as many wake-ups anyway.

`experiments/sidecar_cost.py`, in µs for each echo, in alternating runs at a load average of 60 to 110. The mixed
load adds a client with single messages to the pipelined one. All sidecars ran today's Python library.

| load | 0.1.0 | before | with change 1 |
|---|---|---|---|
| Pipelined | 2.6, 2.8, 2.2 | 10.5, 7.9, 15.4 | 3.0, 3.1, 4.1 |
| Mixed | 2.3, 2.5 | 9.4, 7.7 | 5.4, 11.2 |

| load | 0.1.0 | before | with both |
|---|---|---|---|
| Pipelined | 2.0, 2.9, 1.6 | 4.1, 6.5, 6.0 | 2.2, 4.2, 2.3 |
| Mixed | 1.6, 1.6, 2.5 | 3.3, 5.6, 3.5 | 2.6, 3.2, 3.1 |
| Uneven | 9.5, 12.1, 11.0 | 14.7, 12.0, 6.8 | 9.3, 10.9, 10.2 |

By the medians, pipelined clients still cost 1.2 times as much as in 0.1.0, and 1.9 times beside a client that
must be protected from them.
