# Backpressure through the sidecar

## Problem

`test_saturation_in_both_directions_does_not_deadlock` saw a reset in 1 of 24 runs on a busy machine.
Its 500 clients saturate a Python service that echoes, pauses the stream, and resumes it on `Writable`.

**Wrong guess:** that the kernel had timed out a socket with zero windows in both directions. The
gateway's close log said `backlog_overflow`, for streams that were 2.4 MB ahead of their echo.

In Rust, `pause_reading` takes effect before the next event. Through the sidecar it waits in the socket
behind the service's own output. The sidecar wrote events as fast as the service read them, but read
commands only once a turn, so that wait had no bound. Meanwhile each delivered byte returned credit,
and the stream looked as if it drained, so its window grew.

## Options

| option | outcome |
|---|---|
| The SDK stops reading any stream that has a backlog | Rejected on paper: it deadlocks a client that writes a large request before it reads. |
| Return credit only when the service has confirmed the input | Rejected on paper: the overshoot is then one window, and a window can be as large as the backlog limit. |
| Hold a stream after a quota of input, until the service answers a `Ping` | Built. |

The first version reused `Sync`. The libraries answer that with `Failed` after an error in `Prepare`,
which would have held the stream for good, so `Ping` is its own event.

The same reasoning found a smaller gap for Rust services: windows could grow while the backlog pool was
almost full. An instance now grows windows only while that pool could hold all the credit it has given.

## Result

48 of 48 runs pass under the same load, in 7 to 12 s instead of 8 to 20 s. The state that the test's
move carries fell from 125 MB in the failed run to about 50 MB. A new test with a slow handler and a
64 KiB backlog limit fails without the quota.
