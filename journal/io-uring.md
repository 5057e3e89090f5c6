# io_uring for small messages, and epoll for everything else

## Problem

A message costs the gateway one or two system calls. [A prototype](link-designs.md) saved 15% with io_uring,
but it had no flow control, no errors and no upgrade. Container runtimes deny io_uring, so epoll must stay.

## Options

| option | outcome |
|---|---|
| A second, completion-based driver | Not built. Back pressure, half-close and resets would exist twice, and a multishot receive takes input for which a client has no credit. |
| epoll for readiness, and batches of reads and writes | Not built. It saves only the entry into the kernel. |
| A socket uses the ring only while nothing unusual happens | Built, inside `splice_io::Stream`. The gateway's client logic is the same for both. |

After four consecutive reads or writes of at most 2 KiB, a socket gets a multishot receive, and its writes
join batches of up to 64. Eight unread buffers, a short write, an end, an error or an empty buffer pool return
it to epoll. Restoring its interest makes epoll report the present state, so no event is lost.

- **Memory.** Unread input stays in the worker's pool of 1.2 MB. If stalled clients hold it, the others use epoll.
- **Order.** With `DEFER_TASKRUN` the kernel reads sockets only during the worker's own calls. A direct read
  is therefore in order at any time, once the socket's received buffers are consumed.
- **One pending send per socket.** A second could overtake the remainder of a short first one.
- **Errors are reported once.** If a request consumes a reset, the next read sees a clean end. The error is kept.
- **A request keeps its socket open.** Dropping a stream cancels synchronously, so a fenced link is reset
  before the fence is confirmed, and no queued send can reach a reused descriptor. After a crash, the kernel
  resets these sockets when it has released the ring, slightly after the process has exited.
- **Sockets stay in epoll for errors.** A receive that finds data does not also report the reset behind it.
- **An upgrade** cancels all requests at once. Unread buffers and unsent remainders are part of the exported state.

## Result

**Wrong guess:** that the prototype's 15% would carry over. On the test machine the entry into the kernel is only
0.17 µs a message, and the ring's own bookkeeping costs as much. [The measurements](tls-path-cost.md) do not
separate the two drivers. Neither did unbatched sends, or removing the sockets from epoll. Registered files
were not tried: the descriptor lookup is 0.2 to 0.35 µs, of which part is a cache miss that would remain.
A CPU with costlier system calls should gain more, which was not measured.

The ring lengthens an upgrade's freeze. On a loaded machine, cancelling 7,500 receives took 22, 11 and 14 ms.
**Wrong guess:** that the kernel's cancellation of all requests is quadratic. One request for each socket took
13, 11 and 23 ms. `workloads/gateway-upgrade.toml` had a stall p99 of 234 and 145 ms, while the same
workload on epoll ran beside it with 129 and 142.

## Decision

**epoll is the default.** In [alternating runs](one-machine-runs.md) of production traffic on an idle machine, the
gateways took 26.3, 26.7 and 25.6 µs a message on epoll, and 28.4, 28.2 and 28.0 on the ring. The stall p99 was
48, 60 and 55 ms against 148, 66 and 75. The ring stays behind `io_driver`.

It is a trade-off. With one saturated core of its own, the ring later carried 9 to 31% more echoes than epoll, in four
comparisons of four. A gateway with dedicated cores should try `auto`.

## Tests

The stream tests run on both drivers. Of six faults seeded in the ring path, they found five at once. The sixth
turned a consumed reset into a clean end, and showed that no test had a reset without data. One was added.
