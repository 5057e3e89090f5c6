# Finishing a service

## Problem

In release 0.1.0 every exit was a crash, so a match that ended was restarted empty. A matchmaker could
delete it instead, but a deletion resets the clients, and the final score is the output that gets lost.

## Options

These were compared by reasoning, and only the last was built.

| option | why not |
|---|---|
| Exit status 0 means finished | 0.1.0 programs exit with 0 after any stop. An agent that was restarted is no longer the parent, and cannot read the status. |
| The instance asks control to delete the service, and then closes | Gateways drop the route at once, with output still in the instance. Without control no match could end. |
| Close first, and report at the end | A crash in between restarts a match whose players have seen it end. |
| Record the finish first, and delete when the holder is gone | Chosen. |

The record goes to two places. A file beside the launch file is written before the first close leaves the
process, and the agent reports it before the exit. A report to control covers the loss of the host, and
instances without an agent. The deletion then needs no message of its own: it replaces the takeover that
the holder's exit or loss would have caused. The [gateways report it too](bugs/finished-match-restarts.md), which covers
the loss of the host before control has the report.

A finish aborts a move instead of travelling in its checkpoint. Starting a process only to close clients
gains nothing, and the file would have to move too.

The instance stays until each tunnel has been idle once. Without that wait, a slow TCP client and both
QUIC clients of `tests/test_finish.py` fail. A gateway completes a TCP close without its tunnel, but it
fails a QUIC connection whose tunnel is gone.

## Start latency

`splice bench matches --count 1500` on a shared 32-core machine, with a release build without LTO, met the
target in its first run: ready in 30 ms at p50 and 49 ms at p99. The creation's commit took 4 ms, the
instance's start and its report 22 ms, and the client's connection 4 ms.

The profile's largest avoidable cost was in the agents. After each exit, an agent read all of `/proc` to
find stray descendants, which costs exits times processes. That scan must precede the exit report only if
a later generation waits for the fence. Finished instances now share the periodic scan of move sources.

Three alternating runs with `--count 1000 --lifetime-ms 500`, at a load average of about 12 from other work:

| scan | p50, ms | p99, ms | CPU of all processes, s |
|---|---|---|---|
| After each exit | 39, 48, 45 | 81, 2056, 68 | 68, 64, 76 |
| Shared | 34, 40, 33 | 115, 113, 49 | 53, 61, 58 |

The median and the CPU time improved in each pair. The p99 of so short a run is ten matches, and its
variation is unexplained: two of the three new runs missed 100 ms. With `--lobby` and 1,500 matches, the
times were 34 and 58 ms, and one client was reset by the lobby because its gateway was stale.

The remaining profile is flat. Raft and its log take 36% of the CPU time, and no function has over 5%.

Those runs preceded the agents' check of program files, which adds one commit before each first start.
Three alternating runs with `--count 1500 --lifetime-ms 700` and new seeds, at a load average of about 30:

| build | p50, ms | p99, ms |
|---|---|---|
| Without the check | 38, 49, 70 | 60, 76, 122 |
| With it, and with other changes of the same hour | 50, 54, 70 | 82, 86, 305 |

At that load, 3,000 matches on the later build had a p99 of 112 ms, and 262 ms with `--lobby`. A first
instance cannot simply skip the wait: control ignores a program's digest once the instance is ready.
