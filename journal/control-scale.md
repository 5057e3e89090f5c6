# Control at five fleets

## Problem

One control cluster must carry 20,000 replicated services on 3,000 hosts and 200 gateways, with 20,000 descriptors a process. In release
0.4.0 each of the 40,000 instances holds a connection, and each report of a failover needs a TLS handshake. A call that times out closes
its connection, so an overload sustains itself.

## Choices

| question | choice | rejected |
|---|---|---|
| What does the agent relay? | HTTP calls, on one HTTP/2 connection to each node. The agent generates the instance's key anyway, so it gains no right. | A tunnel for the instance's own TLS saves descriptors, but no handshake. One watch for all of a host's instances saves most, but moves the choice of node and the failover's timeouts into the agent. |
| How does an instance prove itself? | A token in its launch file, on a socket in the protected data directory | Landlock does not restrict connections to a socket. Any instance could take an abstract name while the agent is down. |
| When does it connect directly? | Only if the agent is absent, hung or refused | After any failure, an election would send 40,000 instances to control at once. |
| How is a hung agent found? | By a probe after a slow call or a missed keepalive, with counted intervals | I first used timeouts and HTTP/2 pings. An instance that is short of CPU then blames its agent. |
| What ends a dead shared connection? | `TCP_USER_TIMEOUT` | Pings also end the connections of a node that is only overloaded. |
| The agent's own calls | A second HTTP/2 connection | I first left them on HTTP/1.1. On a busy machine, 8,000 services then never got their replicas, and the profile was led by handshakes. |
| Reserves | Four classes by a marker in the ClientHello, and separate threads for instances | The certificate names the role only after the handshake has been paid for. |

## Results

`splice bench control --duration 12 --timeout 45`, release build of `8e83c49`, on an idle machine with 32 vCPUs. The simulated fleet shares them.
`--without-relay` has all other changes, so the pairs show the gain of the shared connections by themselves.

| services | connections | moves/s | writes back | failover p50; p99 | protected | descriptors | memory |
|---|---|---|---|---|---|---|---|
| 4,000 | direct | 10.5 | 1.09 s | 1.69; 2.07 s | 5.5 s | 13,094 | 480 MiB |
| 4,000 | relayed | 10.6 | 1.07 s | 1.65; 1.93 s | 6.2 s | 1,855 | 253 MiB |
| 20,000 | direct | The services did not all get a replica. | | | | | |
| 20,000 | relayed | Not printed: after the zone's loss, a call got no answer in 45 s. | | | | | |
| 20,000 | relayed | 49.0 | 1.20 s | 27.7; 28.2 s | 40 s | 10,292 | 1,133 MiB |
| 20,000 | relayed | 51.4 | 1.14 s | 33.4; 35.7 s | over 45 s | 10,498 | 1,181 MiB |

No run that printed its report had a silent live host, a needless failover or a takeover. I did not measure the reserves by themselves.

The map and the scheduler alone, with 20,000 services and no Raft. Both builds ran at the same time, in three pairs, at load averages of
up to 180, so only the ratios within a pair mean anything.

| change | before | after | ratio |
|---|---|---|---|
| Apply edits only the index entries that differ: µs per entry in a zone's loss | 33, 61, 72 | 22, 41, 57 | 0.65, 0.66, 0.79 |
| The status reads indexes instead of four passes over the services: ms | 130, 212, 360 | 49, 91, 108 | 0.38, 0.43, 0.30 |
| A burst of failovers defers launches, with the faster apply: promotion p99, s | 3.1, 3.4, 7.0 | 1.0, 4.6, 10.2 | No clear gain |

The pause between plans and the deferred snapshot were not measured by themselves. Still linear under the map's lock are each admission pass
and liveness check (in hosts), the balancing round, two light passes of the status, the start of a policy round (0.6 s on the busy machine) and
the encoding of a snapshot (0.3 s).

## The zone's loss at five fleets

[A later entry](control-zone-loss.md) has the solution.

For 20 to 30 s the two remaining nodes served no failover. Their read barriers timed out, so they ended their watches. In a profile of the
second and third seconds, the instances' threads used 5 cores, Raft 0.8, and the whole machine about 22. I see two causes in the code:

- The map's lock is fair. A queued reader gets its turn while its task waits in a full run queue, and apply waits for it.
- A follower forwards each report by itself, on the connection that also carries its read barriers.

| attempt | result |
|---|---|
| [Readers wait on their thread](../experiments/control-blocking-readers.patch) for up to 250 ms. A node has 512 reports in flight, and a host's keepalives share a phase. Launches wait 4 s instead of 2. | 4,000 services: p99 2.00 and 1.84 s. 10,000: 2.97 s. At 20,000 all three runs stalled before the zone's loss, two of them while the services were created. Probably a reader that has timed out gets the lock while all threads wait behind the next writer. |
| [The same, but readers never queue](../experiments/control-retrying-readers.patch), and try again after 1 to 16 ms. | It cannot stall in that way. In three runs the p99 was 19 to 20 s, all were protected after 26 s, and `status` answered within 2 s. |

A zone's loss needs about 40,000 log entries before its last promotion, and the election takes 1.1 s. So 2 s also needs reports in batches.
