# Judging a build by its clients

## Problem

A trial asked only whether the process lived. A build whose handler raised on every message reached 8 of 8 services, and
the rollout exited with 0. One that crashed after 40 s reached 16 of 16. The canary was random, so it could have no client.
After a halt, `move` deployed the failed revision again, and the failed rollout had overwritten the only previous revision.

The options below were compared by reasoning and on the map's test fleet. The thresholds are not fitted to production data.

## Which signal

| option | verdict |
|---|---|
| The instance counts handler errors | Alone it misses programs on release 0.2.0, and libraries that catch the error themselves. |
| Gateways count resets | They already report them, for the dashboard, and resend an hour of them to a new leader. They see no HTTP 500 or WebSocket 1011. |
| Both | Chosen: resets by the service from gateways, and those two statuses from the SDK, through which every language answers. |

## Which threshold

Halting at any reset would stop every service that kicks players. A fixed share fails the other way, on a room with one client.
So errors are compared with the service's own rate before the move: twice that rate, three standard deviations, and a margin.
All targets with the same change are added up, because among 500 services some rare event always occurs.

The margin has three sizes, by the cost of a false alarm. Until two trials have passed, one unexplained reset halts, which costs a retry. Later,
three are needed, so that one client's error does not reverse a finished rollout. A client that keeps causing errors only after the
move can still do that. A rollback costs no connection.

## The canary

The leader admits the move with the most active clients first, and until a trial with clients has passed, only one such service
at a time. This is in the leader's memory: a new leader repeats one trial, and the stored format needs nothing.

A build that could not start was tried on about a hundred services, because each failed attempt freed the canary's slot for the
next service during its retry delay. A retry now outranks every other move: the test fleet tries 1 of 100.

## After the operation

A longer trial only moves the limit, and multiplies by seven batches. The watch instead outlives the operation by 10 minutes.
The second exit halts it, or more than one in 50 services. At first one exit did, because a build that dies at a fixed age takes a
whole batch next. But then one `kill -9` or OOM kill reversed a healthy rollout and marked its revision as failed.

## False alarms

| healthy case | what happened | rule now |
|---|---|---|
| A client sends `Transfer-Encoding: gzip, chunked` | The library's own 501 counted, and halted a canary on a live cluster. | Requests that never reach the service do not count, nor do 501, 505, or 503 with `Retry-After`. |
| Three malformed messages make a handler raise | Enough to reverse a finished rollout. | Once a build has passed a trial with clients, errors must span 20 s and two services with clients (if there are two), or leave a service without its clients. |
| A scan hits every service while the policy runs | Each recently moved service counted as lost, and three halt the policy. | Not if a quarter of the unmoved services have new errors too. |

A handler's errors still halt an open trial, whoever caused them: a canary has no other evidence, and the cost is a retry. Comparing
resets with arrivals, to spare those of new connections, fails on clients that reconnect after each reset.

## Failed builds and history

A flag `--retry-failed` was the first design. It would have broken the documented retry after a host's fault, so `rollout start`
itself counts as naming the revision, unless other changes are pending. A service keeps ten deployments, and those that failed or
were undone leave the history when the next is recorded, so that failures cannot push the good revisions out.

## Libraries

| option | verdict |
|---|---|
| Hash the script's directory | A neighbour's new script would make the service untried, and stop the policy. |
| Read the holder's memory map | It has no Python or JavaScript modules, and is on the wrong host. |
| Follow literal imports and `DT_NEEDED` | Chosen. System directories are left out, since hosts are patched one at a time. |

An agent accepts the digest without libraries if control expects that, so an upgrade does not make every program untried.
What the search misses is left to the watch of tried builds, which now counts errors too.

The search runs before each launch, outside the pause. These are an agent's launch times for four moves with a warm cache, in a
debug build on 32 shared cores. The load differed, so compare only within a column.

| script | first version, load average 127 | each module resolved once, load average 65 |
|---|---|---|
| Imports only the Splice library | 37 to 45 ms | 11 to 14 ms |
| Also imports FastAPI and Socket.IO | 388 to 508 ms | 70 to 154 ms |

The policy also deployed a replaced `splice` binary. A first test missed that, because a binary that the command names already counted.
Of six ways to start a sidecar, release 0.2.0 moved two to the new binary: a wrapper script, and `sh -c '$BINARY sidecar'`. A script that
contains `sidecar` now adds the `splice` binary and the Python and JavaScript files that it names, and so does a variable's value that names `splice`.
Its other words do not count, since they may be data files or the system's tools.
