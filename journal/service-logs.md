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
