# A program that outpaces its link

**Problem.** The first images froze when their rounds stopped shrinking, however large those were. A busy program on a slow link then
stalled its clients for the whole freeze timeout, and its move was aborted and tried again. The prototype's Node had paused for 169 ms at
1 Gbit/s without converging.

## Predicting the pause

| option | assessment |
|---|---|
| Bytes over the rate at which the engine queues them | Up to 14 MB are in its queue and the sockets, which is over a second at 100 Mbit/s. It also omits the scans, which take 0.3 s for 4 GiB. |
| Count the dirty pages before the pause | It needs one more scan, and misses files and shared memory. |
| **The last round's time, until the target has applied it** | Chosen. The pause is one more such round. The decision costs one more round trip before it. |

The limit is half of the freeze timeout. The other half covers a last round that grows.

## Compression

LZ4 is on from the first large round that is slower than 300 MB/s. One thread compresses faster than that, beside the thread that sends, so
no rule has to turn it off again. A fragment that does not shrink travels as it is.

## Throttling

The first idea was a budget for the total time of all stops. That is useless: with such a budget, one long pause copies more than any number of
short ones. A throttle helps only if the program catches up with its clients between the stops. So the stops are short, 100 ms, and each
measures the age of the unread input of every TCP connection. Above 500 ms the throttle ends.

| how to slow the program | why not |
|---|---|
| `SIGSTOP` | The program sees `SIGCONT`, and a parent `SIGCHLD`. |
| A cgroup's `cpu.max` | An agent without root has no cgroup to give. |
| Blocking write faults | They slow only the writers, but without privileges they fail the kernel's own writes, such as `read`. |
| **The engine's own stop** | Chosen. It also shows the input at a consistent moment. |

A thread's voluntary context switches would show that a game's loop has caught up too, but a wait for a lock counts as one. So output that
only a timer causes is not watched.

## Measurements

`tests/faults/test_busy_images.py` with a release build, one run each, at a load of 100 on 32 cores. A second thread rewrites and checks the heap, and a client
sends every 10 ms. No page was wrong. `/4` marks a round in which the program ran for a quarter of the time.

| link, heap, MiB rewritten per CPU second | rounds, in seconds | worst latency |
|---|---|---|
| 1 Gbit/s, 500 MiB, 400, compressible | 4.5, and compressed 0.59, 0.19, 0.11, 0.08, 0.06, 0.06 | 0.07 s |
| 1 Gbit/s, 500 MiB, 400 | 4.5, 4.6, /4: 4.6, 3.2, 2.5, /16: 1.8, 0.60, 0.33, 0.18, 0.12, 0.12 | 0.15 s |
| 1 Gbit/s, 4 GiB, 50 | 37, 16, 6.7, 3.0, 1.6, 1.2, 0.60, and six of 0.38 to 0.61 | 0.33 s |
| 1 Gbit/s, 4 GiB, 200 | 37, 37, /4: 37, 12, 3.3, 1.2, 0.77, 0.39, 0.28, 0.32 | 0.32 s |
| 100 Mbit/s, 20 MiB, 4,000 | 1.8 six times, then refused | Under 2 s. Forced: 1.76 s |
| 1 Gbit/s, 500 MiB, 400, and requests that need 60% of a core | 4.5 three times, then refused: it fell behind | Under 2 s. Forced: 4.6 s |

Compression alone made the first row converge, and the second row is the same program with random pages.

## Timeouts

Control asked a source to abort ten minutes after the grant, which is 70 GB at 1 Gbit/s. A timeout that grows with the state was the simpler
option, but it would have to assume a link. Now a heartbeat says that another MiB was copied, and the timeout counts from the last one. The source's own
timeout of 5 s without a record is suspended while its engine works.
