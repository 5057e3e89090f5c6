# TCP clients with ordinary traffic stayed stalled after their holder's pause

An independent tester of the gateway, a model, found it. A pause of 7 s left thousands of messages later than gate 5 allows.

**Cause.** Small segments take more memory than the advertised window allows for. Linux enlarges a buffer that it tunes
itself, but drops them at a fixed one. The sender then backs off.

**Fix.** While a client is not read, its receive buffer stays a sixteenth above its queue, for up to 48 KiB more. That much free
space opens no window. The tester's workload went from 3,910 late messages and 88 dropped segments to none and at most 4, in
three runs.

Of 120 clients that filled their sockets, 32 were left with an unacknowledged segment before, and 3 and 5 after. So the bug is rarer,
and remains. These did not end it:

| attempt | result |
|---|---|
| Unlock the buffer with `SO_BUF_LOCK` | Writes of 8 bytes grew one socket to 2.5 MB. |
| Add the whole advertised window | Each of 12 runs left a client stalled, against one of three without it. |
| Also shrink the buffer after the kernel has compacted its queue | No better. |

In four later runs of the known issue's test, 1 of 1,600 clients stalled. Its buffer had reached the limit of 176 KiB with 157 kB of
payload, so the added space had opened the window after all, presumably once the kernel compacted the queue. Following the payload's size
instead of the queue's memory might prevent that. It was not tried.

**Cost.** One system call for each event of a blocked client, and up to 48 KiB of kernel memory.

**Test.** `test_receive_buffer_of_a_paused_stream_makes_space_for_small_segments`. The tester's workload
is kept unchanged as the benchmark `workloads/tcp-holder-pause.toml`, whose gate 5 checks the 2 s. Run it with
`splice bench run workloads/tcp-holder-pause.toml --quick`. CI does not time it.
