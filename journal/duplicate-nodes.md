# A second process with a node's identity

## Problem

Installing one node directory on two machines reset the first machine's clients. A second gateway replaced the first's
incarnation. A second agent found none of the host's processes and reported them as exited, which control takes as
proof of a fence. A copy of a control node's disk ran under the same Raft member id.

## Options

| option | result |
|---|---|
| Refuse any other lock until an operator removes the node | Rejected. A node that lost its disk must return by itself. |
| Refuse if the last heartbeat is recent | Rejected. A quick replacement would be refused, and a new leader has no heartbeats at all. |
| Refuse, and let the node retry for a fixed time | Rejected. That is a second timeout beside `node_timeout_ms`, and a duplicate that keeps retrying wins at the first pause. |
| Answer "unavailable" until the leader hears the registered process or its timeout passes | Chosen. Every client already retries that, and a refusal is final. |

The lock id alone does not identify a process: a cloned disk has the same file, inode and birth time. So it counts only
together with the kernel's boot id. The price is a wait of 4 s after a reboot, or 7 s for a host that still has instances in the map.

An agent's silence does not show that its machine is gone. One from another machine is therefore also refused while any
of the host's instances is heard.

A control node needs no leader for the check. Its disk lists the member's address, so a copy at another address stops before
it touches Raft or the high-water mark.
