# The shape of the SDK

## Problem

A checkpoint must match the stream offsets exactly, and must be possible at any byte: inside an HTTP
upgrade, a frame header or a fragmented message.

## Options

These were compared by reasoning, not by measurement.

| option | verdict |
|---|---|
| An async task per connection | A suspended future cannot be serialized. Each task would have to reach a safe point, so one client that stops inside a message would hold up the move. |
| A WebSocket library, with moves only between messages | The same wait, and the library's parser state is private. |
| Event handlers on one thread, with our own serializable framing | Chosen. Any gap between two events is a consistent cut. |

The price is that async work needs the mailbox, and that one service uses one core.

## Details that were not obvious

- **Reassembly can deadlock.** Streams that each hold part of the pool and wait for more never finish.
  A fragmented message therefore reserves the whole size limit at once. Messages up to 4 KiB reserve
  nothing, so stalled uploads cannot delay ordinary traffic.
- **Link input can activate the holder.** A gateway's `Attach` is evidence of release, and data follows
  it in the same read. The SDK records what the service was last told, so that `handle_activate` comes
  before that data.
- **A send while frozen panics.** Ignoring it would lose bytes silently.

## Bugs found

Both were events that overtook each other, and both now have tests.

- A backlog overflow is reported as a later event. A `close` in the same handler removed the stream
  first, so the service saw a clean close while the client was reset. The slow-reader workload found it.
- The clean close of a QUIC connection removed its streams at once. A paused stream lost input that the
  client had seen acknowledged. The connection now stays until its complete streams are read.

## Cost

`cargo test --release -p splice-sdk benchmarks -- --ignored --nocapture --test-threads 1`, without TLS
and system calls, on a busy 32-core machine:

| connections | 128-byte WebSocket echo | one broadcast recipient |
|---|---|---|
| 2,000 | 0.35 µs | 0.13 µs |
| 100,000 | 1.3 µs | 0.12 µs |

In a profile of real instances, `send` took 31% of the samples, sleeping and waking 21%, and no SDK
function more than 2%. So the hash lookups of the stream table were left alone.
