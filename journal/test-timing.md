# Tests that fail by chance

Two of four complete runs before release 0.5.0 failed, each in one test. A review then counted the causes that
the 959 test functions share, and named the 15 likeliest next failures. No test is retried, and no assertion is weaker.

| cause | change |
|---|---|
| A port was released before its use, so any `connect` on the machine could take it. | `reserve_machine_port` picks one below the ephemeral range, and holds an abstract Unix socket of that number as a lock. |
| An upper bound on wall time, or a timeout of 1.5 to 2 s that must not expire, beside 13 other workers | Seven tests got the marker `exclusive`. Their limits are unchanged. |
| A debug build has the production timeouts. | The cluster that a file's tests share has a node timeout of 10 s, and the evaluating server a freeze timeout of 5 s. |
| A counter or gauge was read once, although a worker samples it every 0.1 s. | The tests wait for the lower bound, and then assert the upper bound once. |
| A reader slept for 4 s of a linger timeout of 6 s. | The timeout is 12 s. The sleep still exceeds the kernel's 3 s, which is the point of the test. |

## Rejected

- **A longer freeze timeout in `wrap_in_sidecar`.** It reached the fault tests of busy images and the recorded history, whose subject is
  that timeout, so it is only in `build_evaluating_command`.
- **Polling an upper bound until it holds.** Unfinished handshakes time out, so such a test would pass without the limit.
- **A set of CPUs for each worker.** A cluster has 8 nodes, and a move's pause uses several threads. Two CPUs would make each test slower at all
  times, to protect it from a neighbour now and then. This was reasoned, and not measured.

`test_dedicated_gateway_carries_every_service` still sleeps for 1 s. No command shows the event that it waits for, and it has not failed.
