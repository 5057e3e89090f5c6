# Control nodes under a reconnection storm

## Problem

With 4,000 instances, 600 agents and five control nodes on separate machines, the leader lost power
during a storm. A new one was elected in 1.2 s, but the cluster had not recovered after 150 s.
Followers logged "the leader did not answer" and ended their watches. Clients then retried on every
node, at 2,700 new TLS connections a second on each.

Our reading of the code and logs: a follower needs a new connection to a new leader, and that
connection waited behind the clients' handshakes for longer than its timeout.

## Changes

The client got one retry gate for all its calls. The server changed in three ways:

- A control node marks its ClientHello, and its handshake runs on the Raft runtime with permits of its own.
- Client handshakes are limited to eight a worker. One that waits 400 ms is closed before any cryptography.
- An instance's watch outlives the node's quorum by a random 3 to 10 s.

## Measurements

```sh
cargo bench -p splice-control --bench throughput -- --routes 4000 --moving-routes 4000 \
  --gateways 40 --groups 1 --control-nodes 5 --failover-cpus 30,31
```

This pins five nodes to the listed CPUs, sends the leader SIGSTOP, and times 500 moves. All variants
have the client's retry gate. Other work kept the 32-core machine at a load average of 25 to 195 and
shared those CPUs, so the noise is large. Times are in seconds, with losses of quorum in brackets.

| server | 2 CPUs, 2 workers a node | 2 CPUs, 8 workers a node | 1 CPU, 8 workers a node |
|---|---|---|---|
| Unchanged | 14.4 (1), 4.0, 3.7 | 4.0, 3.9, 4.5, 11.4 (5), 4.1, 4.0 | 17.0, 17.1 |
| Changed, 400 ms queue | 4.3, 3.9, 4.1 | 16.0 (4), 9.0, 5.7, 7.2, 6.0 | not run |
| 1,500 ms queue that skips closed connections (`experiments/control-long-handshake-queue.patch`) | 4.3, 4.2, 3.9 | 57.2 (26), 4.2 | 21.2, 16.9 (2) |

All 500 moves completed in these runs. One more run of the changed server, on eight CPUs while the
load average rose to 195, did not finish within its limit of 100 s, 47 of them for the set-up.

## Conclusion

The benchmark shows no clear gain from the server changes. With the retry gate, the unchanged server
recovered in every run, and we did not run the benchmark without the gate. With two workers a node,
as on a two-core machine, the changes cost nothing and there was no loss of quorum. With eight, they
were about 1.5 times slower, probably because a client that is shed waits up to 2 s.

They stay because they remove the dependency of elections on client load. The 400 ms queue stays because
the longer one gave the worst run. We did not find the cause of that run.

They may cost throughput when the machine is busy. With `--routes 4000 --seconds 5`, alternately, as
the load average rose from 20 to 34, the unchanged server completed 1,842, 1,688 and 1,644 moves a
second, and the changed one 1,745, 1,627 and 1,234. The figures in
[control-throughput.md](control-throughput.md) predate these changes.

## The gate hid the one live node

`test_connection_survives_a_forced_new_cluster` failed in one of four runs on loaded CPUs: the holder did
not confirm its epoch within 15 s of the restore, so it was replaced and lost its state. Our first guess
was that the survivor's disk lacked the holder's entry, but the audit trail showed an expired query.

The instance kept no log, so the cause is from the code. The gate passes one attempt in 2 s, a watch
call lasts 3 s, and each new call started at a random node. With one live node of three, several calls
in a row could try only the dead ones. A unit test with five nodes saw eight failed attempts where
four suffice.

| option | result |
|---|---|
| A longer `outage_timeout_ms` | Not built. It lowers the probability, and delays every real takeover. |
| One node order per client, which a failed or slow node leaves last (chosen) | At most one failed attempt per node before the live one, in 200 simulated outages per test run. |

The order starts shuffled, so the watchers that leave a node still spread over the others.
