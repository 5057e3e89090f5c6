# TCP clients with ordinary traffic stayed stalled after their holder's pause

An independent tester of the gateway, a model, found it. A pause of 7 s left thousands of messages later than gate 5 allows.

**Cause.** Small segments take more memory than the advertised window allows for. Linux enlarges a buffer that it tunes
itself, but drops them at a fixed one. The sender then backs off.

**Fix.** While a client is not read, its receive buffer stays a sixteenth above its queue, for up to 48 KiB more. That much free
space opens no window. The tester's workload went from 3,910 late messages and 88 dropped segments to none and at most 4, in
three runs.

Of 120 clients that filled their sockets, 32 were left with an unacknowledged segment before, and 3 and 5 after. So the bug was rarer,
but remained. These did not end it:

| attempt | result |
|---|---|
| Unlock the buffer with `SO_BUF_LOCK` | Writes of 8 bytes grew one socket to 2.5 MB. |
| Add the whole advertised window | Each of 12 runs left a client stalled, against one of three without it. |
| Also shrink the buffer after the kernel has compacted its queue | No better. |

**Second cause.** A stalled client's buffer had reached its limit of 176 KiB with 157 kB of payload. The buffer followed the queue's memory
before the kernel compacted it. The freed space then opened the window, and no headroom was left for the last segments.

**Second fix.** The buffer follows at most 7/6 of the unread payload, which is about what that compacted queue took. Each figure
counts the clients that were left with an unacknowledged segment, in one run on loopback.

| writes | clients | before | after |
|---|---|---|---|
| Median of 33 bytes | 400 | 44 | 0 |
| Median of 90 bytes | 400 | 39; 27; 32; 34 | 0; 0; 0; 0 |
| The same, without waiting for the gateway | 400 | 36 | 0 |
| Median of 150, 660 or 1,800 bytes | 400 | 1; 0; 0 | 0; 0; 0 |
| 8, 33 or 100 bytes each | 20 | 6; 0; 0 | 0; 0; 0 |

A run with writes of 2 bytes did not finish in 55 s on either build. No network card or other kernel was tried.

**Cost.** Two system calls for each event of a blocked client, and up to 48 KiB of kernel memory.

**Test.** `test_gateway_accepts_every_segment_that_its_window_allows`,
`test_receive_buffer_of_a_paused_stream_makes_space_for_small_segments` and
`test_receive_buffer_does_not_grow_for_a_queue_that_the_kernel_can_compact`. The tester's workload
is kept unchanged as the benchmark `workloads/tcp-holder-pause.toml`, whose gate 5 checks the 2 s. Run it with
`splice bench run workloads/tcp-holder-pause.toml --quick`. CI does not time it.

## When the gateway itself is paused

A stopped gateway cannot add headroom, so the protection must be in the kernel. After a pause of 9.5 s, 72 of 100 busy clients were late, by up to 6.8 s.
With `net.ipv4.tcp_shrink_window=1`, none was in three runs. `deploy/sysctl.conf` and the lab now set it. Its cost was not measured.

No socket option matched that. Each cell counts, of 60 clients on loopback, those left with an unacknowledged segment at an unread buffer of 128 KiB. Its
four figures are for writes with a median of 90, 245, 545 and 1,800 bytes, one run each.

| window limit | MTU 65,536 | MTU 1,500 | MTU 65,536, shrinking | MTU 1,500, shrinking |
|---|---|---|---|---|
| 128 KiB, as before | 11, 18, 30, 45 | 2, 3, 2, 0 | 0, 1, 0, 0 | 0, 0, 0, 0 |
| 64 KiB | 13, 8, 9, 3 | 1, 1, 3, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| 32 KiB | 8, 10, 3, 4 | 1, 0, 1, 0 | 0, 1, 2, 1 | 0, 0, 0, 0 |
| 16 KiB | 13, 10, 6, 0 | 0, 0, 7, 0 | 0, 1, 4, 2 | 0, 0, 3, 0 |
| 64 KiB without window scaling | 4, 2, 3, 1 | 0, 1, 2, 1 | 4, 3, 0, 1 | 1, 0, 1, 0 |

A lower limit only delays the moment at which the window covers all free space, and it costs throughput. An unlocked buffer was rejected again: it gives up the
bound on a socket's memory. `tests/known_bugs/scripts/gateway_pause_leaves_tcp_clients_in_backoff.py` shows the stall with the kernel's default.

## A limit, and a deterministic test

The drop needs only a socket with a memory limit and a process that does not run. A higher limit would delay it, at the cost of the bound on the gateway's
kernel memory. So it is a limit of P5. The script timed the recovery, and failed its control case, a paused holder, on a loaded machine. It now reads each
client's `TCP_INFO` while the gateway is stopped. Each cell counts, of 100 clients on loopback, those in backoff, at a load average of 80 to 200.

| each client writes | with `tcp_shrink_window` | without | result |
|---|---|---|---|
| As fast as it can | 0 to 40 in 51 runs, and 0 in 26 of them | 40 to 87 in 19 runs | The ranges touch. |
| After the acknowledgement of its last write, median 1,800 bytes | 0 in 3 runs | 0 in 3 runs | No symptom. |
| The same, median 545 bytes | 0 in 25 runs | 3 to 5 in 13 runs | Chosen. The first column is the regression test of the setting. |

We had believed that the setting leaves only a few clients in backoff. It does not protect a burst, presumably because that is sent before the smaller
window arrives. Those clients were still in backoff 1.2 s after the pause.
