# Repair after the loss of a zone

## Problem

A lost zone takes one copy of two services in three. Three things slowed their repair:

- A replica went to the host with the fewest instances outside its holder's zone. For 1.5 s a dead zone's hosts count as reliable, so
  they got replicas, which were abandoned only after another second.
- Replicas started in the order of their service ids, beside a reshuffle's moves.
- Each choice compared every host. In a profile of 0.4.0 at 40,000 services, that was 57% of the planning after a zone's loss.
  Counting hosts for each gateway's report of silent holders was 54% after the loss of a third of the hosts.

## Choices

| question | choice | rejected |
|---|---|---|
| Which hosts may be dead? | Those in the zone of the service's failed host that have not been heard since the service lost its protection. | Avoiding the whole zone would also skew the repair after the loss of one host. |
| May a replica fall back to its holder's zone? | No, unless the cluster has one zone. | `in_sync` would no longer mean that a zone can be lost. |
| A replica from before the second zone | A rebalancing move replaces it. | Dropping it leaves the service unprotected meanwhile. |
| Optional moves | They wait while a replica waits for a budget, for at most half of their timeout. | Without that bound, one replica that never syncs would stop the reshuffle policy. |
| The index | The hosts of each zone in order, and the zones in the order of their first hosts. | One list of hosts skips a third of them for each replica after an empty zone returns. One list for each zone visits every zone, and by default every machine is one. |

I first built the last of those, and noticed the default only when I wrote the manual.

## Results

`workloads/zone-loss.toml`, release build, one run each. Other jobs kept the 32 cores at a load average of 130 to 190, and the
generator's lag made three runs invalid. No run had an unexcused reset, a wrong byte or a needless failover.

| fault, seed | valid | failover p99 | unprotected | from first retry, p99 |
|---|---|---|---|---|
| Crash, 1 | yes | 1,483 ms | 7.5 s | 94 ms |
| Crash, 2 | no | 1,573 ms | 5.9 s | 217 ms |
| Crash, 3 | no | 1,819 ms | 7.3 s | 424 ms |
| Pause, 1, first run | yes | not measured | 6.9 s | 72 ms |
| Pause, 1, second run | no | 1,384 ms | 6.7 s | 104 ms |

The goal for the failover is 1,500 ms, of which the election takes 900 to 1,200. In a debug build with 12 services, the fence command had the
unreplicated ones serving after 21.6 s.

The first pause read as a failover of 30.7 s, because the figure included messages from the paused gateways' clients. That run also failed
gate 5, with two messages that arrived over 2 s after the pause. The second had none, and the cause is unknown. A gateway's pause on
loopback has that effect on TCP clients that fill their socket, so the report now describes the first such message.

While the zone was down, the instances' memory rose from 15 to 25 GB. [Half of that was an error of the report](bugs/redirects-hold-memory.md).

The map and the scheduler alone, with 20,000 replicated services on 3,000 hosts and without Raft, in one run each at raised priority:

| loss | last promotion | all protected | longest plan |
|---|---|---|---|
| One of three zones, with an election | 4.3 s | 8.6 s | 226 ms |
| A third of the hosts, each its own zone | 2.1 s | 20.1 s, with 2,209 takeovers | 349 ms |

Release 0.4.0 needed 36 s for the second on another machine. I did not measure each change by itself. The choice of hosts has left the
profile. What remains is proportional to gateways times silent services: the status takes 120 to 170 ms, and lists a problem for each pair.

## On an idle machine

`scripts/measure_zone_loss.py`, release builds, on 32 vCPUs of an AMD EPYC. The run itself kept about 21 of them busy. The second build has the two
fixes of the scheduler that were made between the sets. The election is counted from 250 ms before the first replica's report of silence.

| build | case | failover p99 of seeds 1 to 3, ms | election, ms | protected, s | from first retry, p99, ms |
|---|---|---|---|---|---|
| `e29b84a8` | Crash | 1,327; 1,499; 1,393 | 988; 1,138; 933 | 7.5; 6.3; 5.2 | 45; 29; 36 |
| | Pause | 1,417; 1,409; 1,401 | 1,114; 1,106; 1,033 | 6.4; 6.4; 6.5 | 25; 23; 23 |
| `7cea6009` | Crash | 1,376; **1,630**; **1,540** | 966; 1,174; 1,025 | 6.0; 5.6; 5.5 | 44; 46; 40 |
| | Crash, with 60 unreplicated services | 1,376; 1,409; 1,425 | 971; 1,067; 1,082 | 7.7; 6.4; 6.4 | 9,830; 12,190; 12,124 |
| | Pause beside 110 busy loops, invalid; seed 1 twice | 1,483; 1,524; 1,376; 1,163 | 1,109; 1,012; 997; 918 | 9.6; 7.0; 7.2; 13.0 | 150; 127; 115; 181 |

Every run passed every gate, and none had a needless failover. The 20 to 22 lost unreplicated services had restarted after 22.3 to 22.5 s.

**A failover is the election and 0.3 to 0.5 s.** In the logs of two such runs, the replicas had restored and were promoted 0.13 to 0.22 s after the election, of which the query
waits 75 ms. With 300 connections, clients were served 0.17 s after it. My explanation of the rest is the CPU: the same cores deliver a second's backlog and start 130
replicas. I did not profile it.

The election is the larger part, so I measured 30 of them for each setting, with a stopped leader on a busy machine:

| setting | the leader's lease | election: minimum, median, maximum |
|---|---|---|
| The default: the lease, and a random 300 to 600 ms | 600 ms | 920, 1,046, 1,186 ms |
| openraft's range narrowed to 400 to 500 ms | 500 ms | 908, 970, 1,099 ms |
| `election_timeout_ms = 400` | 400 ms | 588, 675, 788 ms |

I took the narrow range for a free gain, because no follower starts earlier, and no election was split. But openraft's lease is the end of that range, and a leader whose lease has
expired stops sending. So both changes shorten the stall that a leader survives, and a zone's loss is the moment at which control is busiest. The default stays, and so does the miss.

**The failure of gate 5 after a pause did not recur,** in three runs on the idle machine, four beside busy loops, and one on a busy machine. Its cause is still unknown.
In three of the four beside busy loops, the slowest client was served 31 s after its first retry, which is just after the pause. It probably dialled a paused gateway. I did not trace it.
Ten smaller runs without overload, nine of them with sessions of 2 to 8 s, did not reproduce it: the slowest client was served 0.33 s after its first retry.
The code allows that guess. A benchmark client has no timeout until its first byte, and learns of a pause 100 ms ahead, so a slower handshake waits for the whole pause.
Two of those runs had infinite samples of `recovery`. By the code, a connection that is reset while it closes, after its slot's next dial was served, counts as never served.

## The dashboard at 20,000 services

In Chromium, on a busy machine, with 20,000 services that had no instance and 12 nodes: the page loaded in 0.5 s, the next page took 0.7 s, and a search 1.1 s. Each refresh was
176 KB, and the page had 2,700 elements. A killed zone showed as silent after 4.3 s.
