# The clients of a crashed forwarded server got a clean end

**Symptom.** A `--forward` server was killed after half a response. Its TLS client got `close_notify`, so the truncated stream looked complete.

**Cause.** The kernel closes a dead process's sockets with a FIN, before the exit is reported. The relay passed that on as the end of the stream.

| option | result |
|---|---|
| Delay each end until the pidfd could have reported an exit | Every close pays the delay, and no delay is long enough under load. |
| Reset the relays that end near the exit of any process | Redis kills its saving child, and a shell's commands fail all the time. Complete responses would be reset. |
| Report only fatal signals and `exit_group` through the existing stops | SIGKILL has no such stop, and the OOM killer sends it. |
| **Read the server's `stat` after an end of output** | The kernel sets `PF_EXITING` and the status before it closes a descriptor, so there is no race. One read covers a turn. It needs no tracer, but a worker's parent reaps the evidence. |
| **Stop each thread before its exit, and set `SO_LINGER` to 0** | The kernel then resets exactly the connections of that process, also behind unsent output. It needs the tracer. |

Both are used. Without namespaces, the first also watches the process that owns the listener, because a wrapper script is often the child.
If the wrapper has reaped it, the wrapper's own status decides, and a wrapper that goes on counts as a crash.

A status other than 0 counts as a crash: an uncaught exception in Node.js exits with 1, and a panic in Go with 2. The cost is that a worker
which sends an error and exits with 1, without a `close`, ends with a reset after that output.

A skeleton has no exit stop. The target detects a killed skeleton by its leaving the ptrace stop, and it would enter another one.

**Wrong guess.** The first test expected `ConnectionResetError` from Python's `SSLSocket`, which reports a reset as `SSLEOFError`. It now reads the socket itself.

**Without namespaces, a worker's crash cannot be told from its close.** In one run the worker is killed with its socket open. In another it closes a complete
answer, and is killed then. The bytes, the FIN and the exit status are equal, and only a tracer sees the order. In 50 runs of each on loopback:

| the client connects | killed with the socket open | killed after its close |
|---|---|---|
| To the server | FIN | FIN |
| Through nginx 1.22.1 (`stream`, TLS) or HAProxy 2.6.12 (`mode tcp`, TLS) | `close_notify` | `close_notify` |

Tracing such a server would take away what `SPLICE_NAMESPACES=off` is for: debuggers and setuid programs. The process connector reports exits without tracing,
but not their sockets, and not inside a container. Omitting `close_notify` for all such servers would make each complete stream look truncated.

**Test.** `tests/test_forward_exits.py`.
