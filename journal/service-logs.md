# Logs across moves

A service's output is spread over every host that it ran on, and the map forgets exited instances, whose logs
matter most. The alternatives below were rejected by reasoning, not built.

| option | fault |
|---|---|
| Agents ship all output to control | Control pays for logs that nobody reads, and needs storage for them. |
| The command dials agents | Agents need a listener and server certificates, and operators a route to every host. |
| Queries go through the map | Following a log writes to Raft several times a second. |
| Agents long-poll the leader (chosen) | It costs a connection and a call every 5 s for each agent, and needs a quorum. |

A query goes to all live hosts, so no history of placements is needed. The client waits 2 ms longer for each
host, which limits one follower to 500 answers a second. It holds the only cursor, a byte offset for each instance,
so a retry or an election neither repeats nor skips a line. The test compares 160,000 lines through two moves, a
crash and an election.

Rotation copies and truncates, so a file offset means nothing afterwards, and a shorter file does not reveal a
rotation once the log has grown again. The agent therefore records how many bytes precede the current file.
Output written between the copy and the truncation is still lost without a warning.

## A relay between the instance and its file

`echo text > /dev/stderr` in a start script erased the whole log. `/dev/stderr` is a link to `/proc/self/fd/2`, and opening
it opens the file again, here with `O_TRUNC`. Even without that flag, the new descriptor writes at offset 0.

| option | why not |
|---|---|
| A socket, as journald gives | The open fails with `ENXIO`, so scripts that work today lose the line or stop under `set -e`. |
| Deny truncation with Landlock, `chattr +a`, or a sealed memfd | The same, with `EACCES` or `EPERM`. |
| A FIFO that the agent reads | A stopped agent blocks the service once the pipe is full. Instances must not depend on their agent. |
| `cat` as a relay | It exits on a full disk, and the service then gets SIGPIPE. |
| **A relay of our own** | Chosen. It ignores write errors, SIGTERM and SIGHUP, and exits at the end of input. |

The cost is one more process and descriptor for each instance, and a new way to fail: if someone kills the relay, the
instance's writes get `EPIPE`. The relay is dispatched before the command line parser is built. The agent waits for its
exit before it quotes a crash's last output.

The quote masked only whole values, so a password from inside a database URL, or a token that the program had shortened,
came through. It now masks every run of six bytes that occurs in a value, and each shorter word of four or five. That also
hides harmless text, such as parts of `PATH`; `service logs` has the original.
