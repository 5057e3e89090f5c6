# Production traffic and failures on many machines

All machines were AMD EPYC virtual machines whose user-space tunnels forward about 100,000 packets a second, with
20,000 descriptors per process. There were 40 gateways, 30 host machines with 600 agents, and 5 control nodes.
One generator drove both releases. Steering is affinity unless stated. No run had a wrong byte.

## Earlier sets, with 28 client machines

| build | run | stall p99, ms | outcome |
|---|---|---|---|
| About `d48aeb0` | Production, 200,000 connections | 494; 274 without moves | Every gate |
| 0.1.0 | That, spread | 6,259 | Failed the 2 s gate |
| `0ae6c5d` | `fleet-upgrade` | 130; then a storm, 90 | Every gate |
| | `fleet-busy` | 17,433, 8,323, 1,597 | Failed: 3,693 resets |
| | `overload` | Probes: 5,200 | Every gate |
| | `fleet-faults` | 377; reshuffle 287 | Failed: two QUIC handshakes timed out in the ramp, not traced. Invalid by clock error. The hosts' results were not collected. |

Connections were balanced within 4%, but the busiest gateway used 1.5 times the mean CPU, as with 0.1.0 (1.46).

**The fault run found a bug.** The dead machine's 20 agents counted as an outage, so 19 of them were fenced only after
18 s, and the moves took 22.3 s. `6140698` has the fix.

## One set with 40 client machines, in this order

The build was `6140698`, in which io_uring was the default. The later epoll default has not run at this size.

| run | stall p99 of each round, ms | gateway, instance µs | link packets | outcome |
|---|---|---|---|---|
| Production | 166, 122 | 31.1, 21.3 | 0.75 | Every gate |
| Production, 0.1.0 | 819, 614 | 34.3, 25.5 | 1.32 | Every gate |
| `fleet-busy` | Infinite | 40.2, 40.6 | 1.09 | Failed three gates. Invalid by clock error. |
| Production, spread | 954, 1,556 | 35.7, 22.5 | 1.34 | A retried move took its round past the deadline. |
| Production without moves | Bystanders: 236 | 31.2, 21.1 | 0.76 | Every gate |
| `fleet` | 168, 428, 309 | 74.3, 72.9 | 1.44 | Every gate |
| `fleet` without moves | 241, 379, 463 | | | Every gate |
| `fleet` at twice the rates | 311, 274, 502 | 43.7, 51.6 | 1.17 | Every gate |
| Production, 0.1.0, seed 2 | 2,015, 2,228 | 34.1, 23.8 | 1.34 | Failed the 2 s gate |
| Production, seed 2 | 125, 175 | 31.6, 20.7 | 0.79 | Every gate |
| `fleet-faults` | 89; reshuffle 146 | | | Every gate, with the moves done in 10.3 s. Invalid by clock error. |

- **The whole gain comes from affinity,** which takes link packets from 1.33 a message to 0.77. With spread the new build
  is within the range of 0.1.0.
- **Ratios to the run without moves say little.** That run was slower than the one with moves, and the storm with three
  failures was the fastest of all. The network's variation exceeds the cost of a move.
- **`fleet-busy` fails before any move.** Its resets begin in the ramp, and 21,069 of 24,065 were QUIC handshakes.
  Adding client machines did not help. The tunnels' packet rate is the likely limit, but it was not profiled.
- The fence command was a stand-in script. The lost host's services were fenced about 9 s after its loss. The time until they
  served again was not recorded.

## Replicas and destroyed machines, for release 0.3.0

There were 40 gateway machines with 4 vCPUs, 30 host machines with 8, 30 client machines with 4, and 5 control nodes, on three
separate sets of machines. Production traffic ran at 120,000 connections, which keeps gateways under 40,000 packets a second. The
busiest host machine still reached 41,000 to 55,000. Every run used affinity and ran once. None had a wrong byte.

| set | build | run | stall p99 of chats and games, ms | bystanders | outcome |
|---|---|---|---|---|---|
| 1 | Fixed timeouts | Replicated; 3 of 60 agents killed or paused | 140, 150 | 208 | Every gate. Recovery p99 428 ms; 17 failovers, all real. |
| 1 | | 10 gateway processes killed in the storm | 222, 371 | 243 | Every gate. |
| 2 | `86ebe6f` | Clean storm | 199, 109 | 193 | Every gate. 40.8 and 32.4 µs, 0.94 link packets. |
| 2 | 0.2.0 | Clean storm | 151, 198 | 141 | Every gate. 41.2 and 34.0 µs, 0.98 link packets. |
| 2 | `86ebe6f` | Replicated; 3 host machines destroyed 10 s apart | 103, 93 | 94 | Every gate, no reset. Recovery p99 485 ms, max 557; 42 failovers. |
| 2 | `86ebe6f` | The leader and 4 gateway machines destroyed in the storm | 85, 235 | 73 | Every gate, moves in 6.3 s. **No client of those gateways ever retried.** |
| 3 | `c4a647b` | That, with `reply_timeout_s = 5` | 104, 98 | 99 | Every gate, moves in 5.6 s. Served 94 ms after the first retry at p99. |

**A machine that vanishes sends no reset.** The benchmark's clients had no timeout of their own, so the sixth run measured nothing about
their return. With one, the median recovery from the fault is 13.9 s, all of it detection: a client must first send an echo, at 0.05 to 0.2 a
second, then wait 5 s, then its `reconnect_ms`. 8% had not noticed after 60 s. Only a client's own heartbeat shortens that.

The clean storms were slower than the ones with failures, so the ratio between them says nothing on this network.

### Two million connections

| build | run | outcome |
|---|---|---|
| Fixed timeouts | `fleet-host-loss`, 4,000 replicated services, 3 of 600 agents fail | **Failed four gates.** Over 24,000 drops and 1,187 failovers for about 20 real losses. 6 services were unprotected when their host died. |
| `f57f4e4`, adaptive timeouts | That, with the leader, 4 gateway machines and 3 host machines destroyed | **Failed three gates**, with 13,606 unexcused resets. 2,874 drops on the surviving hosts, about 400 failovers before any fault, and no takeover. |
| `86ebe6f` | `fleet-busy` | **Failed**, with 121,103 resets. |
| 0.2.0, same machines but three | `fleet-busy` | **Failed**, with 87,495 resets. |

- All four were invalid, by clock error or scheduling lag.
- In the first, gate 1 failed on the checker's own fault: it counted the uncommitted input of deposed holders. It now exempts promotions.
- With replicas, host machines forward 60,000 packets a second. Idle heartbeats of 270 instances alone are 19,000. One lost TCP segment costs
  200 ms, which was the whole timeout, and each needless rebuild added traffic. That led to the [adaptive timeouts](replica-data-path.md), which
  cut the drops about eightfold. They did not end them: 629 services were unprotected near the end of the ramp.
- In the second, the services that I traced among the resets all had their holder on one machine. It forwarded half as many packets as its
  neighbour, its links timed out for a minute, and 49 of the quarantines name its agents. Neither a move nor a replica could leave it. Whether
  replication overloaded it is not known.
- The faults of the second came 30 s late: the gateways and the leader died beside the first host, and not in the storm.
- In `fleet-busy`, 82% and 83% of the resets are QUIC handshakes that the gateway timed out. The report does not tell which of the others were
  established, and at least 359 were. So "no established connection is reset" does not hold, and the new build is no better. Gateways and clients
  were at 100,000 packets a second, where the network drops before any queue of ours can prefer established traffic.
- `fleet.toml` without replicas was not run with these failures.

## Three runs of each case, with probes

The build was `0ee4de0`, on one set of machines, with fresh ones for each victim. Seeds were 41 to 43. At production traffic the median machine peaked at
25,000 packets a second, and the busiest at 29,000 to 42,000. No run had a wrong byte.

| run | stall p99 of chats and games, ms | bystanders | outcome |
|---|---|---|---|
| Clean storm | 590, 166; 199, 167; 350, 192 | 489; 209; 367 | Every gate. 35 and 23 to 25 µs, 0.93 to 0.96 link packets. |
| Clean storm of 0.2.0, once | 177, 216 | 195 | Every gate. 35 and 25 µs, 1.01 link packets. |
| Replicated; 3 host machines destroyed | 123, 91; 127, 93; 159, 96 | 139; 137; 158 | Every gate, no reset. Recovery p99 477, 444 and 428 ms, with 43, 40 and 38 failovers and none before the first fault. The second was invalid. |
| A control machine and 4 gateway machines destroyed | 86, 152; 159, 115; 174, 209 | 93; 165; 206 | Every gate. The second was invalid, and destroyed a follower. |
| 2,000,000 connections with all those failures, once | 277 | 266 | Every gate, moves in 5.6 s. `gateway remove` ran 12 s after the fault. Served 3.3 s after the first retry at p99. |
| That, replicated, with a follower destroyed and no `gateway remove` | 1,180 | 1,311 | **Failed.** 3,384 unexcused resets, and 5 late moves. |
| `fleet-host-loss` as shipped, once | 2,310 | 2,392 | **Failed.** 50 failed dials, and 2,375 resets that the faults excuse. 952 failovers. Recovery p99 11.4 s. |
| `fleet-busy`, once | 8,520, 877, 487 | 9,044, 819, 492 | **Failed.** All 1,941 resets were failed dials, which the report now counts. |

- The clean storms were again slower than those with failures. They ran in another order and on partly other machines. One run of 0.2.0
  cannot tell whether the two slow ones are a regression.
- `fleet-busy` had 121,103 resets on the previous set. No change in between aimed at it, so the machines are the likely difference.
- **Probes did not make 4,000 replicas work under load.** Idle, they had no failover. In the ramp there were 570 to 650, against about 400 before.
  Host machines fell from 60,000 packets a second to at most 45,000, but still went silent for seconds, to control too. No timeout of 300 ms tells that from a death.
  Up to a tenth of the services were unprotected at any time, so a real loss then cost state.
- With destroyed host machines, about 1,150 services stayed unprotected for 50 s. We first suspected the scheduler's hold during an outage. The logs of one machine
  show that their replicas did start, and that SIGTERM ended them 30 s later by its default action. The SDK handles that signal from its start, so they
  were probably still registering with the benchmark's coordinator. [The coordinator was flooding its own machine](replica-congestion.md). With host processes killed, rebuilding kept up.

The soak at `e1cc098` passed every gate with a stall p99 of 167 ms, on six machines with 4 vCPUs that were 55% to 69% busy. At `c4a647b`, on other machines, it had 28 ms. We did not trace the difference.

## The soak at `9057726`

`splice bench run workloads/soak.toml --quick` ran once, on one AMD EPYC machine with 16 vCPUs. It was valid and passed every gate: 57,280 moves without a retry,
21,427,267 connection handovers, no unplanned reset, and no wrong byte in 3.62 GiB. The stall was 6.6 ms at the median, 34.8 ms at p99 and 91.6 ms at most.
The run was contended: its vCPUs waited for their host 19% of the time.

| minute | gateways, MiB and descriptors | control | agents | instances | Raft entries and MiB |
|---|---|---|---|---|---|
| 6 | 282; 24,885 | 217; 263 | 84; 234 | 2,256; 1,989 | 41,389; 9 |
| 12 | 287; 24,910 | 225; 273 | 86; 238 | 2,319; 2,069 | 18,449; 13 |
| 18 | 287; 24,901 | 232; 268 | 87; 233 | 2,293; 2,017 | 32,612; 13 |
| 24 | 289; 24,911 | 236; 265 | 87; 236 | 2,292; 2,014 | 43,624; 15 |
| 30 | 290; 24,920 | 229; 262 | 87; 224 | 2,216; 1,935 | 18,877; 15 |

Memory and descriptors are sums over a role. The three gateways still grew by 3 MiB in the last 18 minutes.

## Two million replicated connections with every failure, at `9057726`

This ran once, with seed 1 and affinity. It **failed gates 3, 5 and 6**, and was invalid, with a scheduling lag of 11.1 ms and a clock error of 6.4 ms at p99.

The workload was `fleet-host-loss.toml` with `reply_timeout_s = 5`, and with destroyed machines instead of its `faults`. There were 60 host machines with 5 vCPUs, and 40 gateway,
30 client and 5 control machines with 4. Gateways had three workers, and every machine had `deploy/sysctl.conf`. Times count from the end of the ramp. The storm began at 2 s. The leader's machine and
four gateway machines were destroyed at 3 s, and a host machine at 25.5, 35.7 and 45.6 s. From 4 s on, four concurrent `gateway remove` commands without `--force` were repeated until they succeeded.

| figure | result |
|---|---|
| Wrong or misdelivered bytes | 0 in 4.25 GiB. The control history was linearizable, and memory and descriptors stayed within their limits. |
| Peak connections | 1,940,890 |
| Unexcused resets | **125,267**: 89,889 failed dials, about 34,500 reply timeouts, and about 800 others, mostly from takeovers |
| Stall | 132 ms at the median, and **infinite** at p99. Probes had 2,212 ms at p99, and bystanders 1,262 ms. 2,001 recoveries were late. |
| Moves | All 500 completed, in 29.1 s. **36 missed** the deadline of 10 s. |
| Failovers | 1,461, of which about 200 were real. 152 came before the ramp, and 471 in it. |
| Takeovers | **Four services lost their state.** |

**The machines were contended, and resets began 11 s into the ramp.** In the ramp, the median gateway, host and client machine waited for its hypervisor 15% to 24% of the time, and the worst 68%.
Two client machines dropped 457,000 packets in its last 50 s. All 131,303 handshake timeouts that the surviving gateways logged came from those two, as did 82% of the logged client resets.

**Removing the gateways probably overloaded control.** A new leader was elected in 1.1 s. But from 6 to 38 s the map advanced by 183,000 versions, or 5,700 a second, against about 200 a second in the ramp.
That ended with the last removal. Meanwhile instances' calls to control timed out, up to 25 live hosts counted as silent, and 111 to 493 services were unprotected.

- Each try to remove a silent gateway without `--force` proposes `QueryLinks`, which raises the roster's version. So does the removal itself. Each of the 8,000 instances then commits a `RosterApplied` report through Raft.
  We found this by reading the code. The logs do not give the commands' kinds, and no run separates the removals from the election and the storm.
- The removals took 25 to 34 s from the fault. Four tries were refused because the destroyed gateway "is live", and two because "instances still hear it". All four gateways had been silent at 10 s, and none was at 14 s.
  The likely cause is that a gap of over 1 s between the scheduler's plans restarts every timeout.
- `--force` skips the query. It was not tried.

**The four services had no replica in sync when their holder's machine was destroyed,** which P9 does not cover. One's replica had been dropped needlessly, and its successor was still copying. Two had an instance on the machine
that was destroyed 10 s earlier, and their replicas had not been rebuilt since. The fourth's replica, which had failed to reach control for many seconds, was stopped at about the time of the loss.
With host losses alone, [rebuilding took about 3 s](replica-congestion.md#runs).

The benchmark counted all four as protected, so their resets are unexcused. It does that if it cannot read a service within 400 ms, and each host loss was announced over 400 ms late.

The same faults passed every gate in a valid rehearsal on 19 machines, with 1,200 connections and 24 replicated services. The removals took 10 to 12 s there.

### Acknowledgements that decide nothing

A local cluster confirmed the cost of the removals. It had 2,000 idle instances, three control nodes and six gateways. Four gateways were killed, and removed
0.2 s apart once they were silent. The builds alternated on a shared machine with 32 cores.

| build | log entries | control's CPU time, s |
|---|---|---|
| `9057726` | 26,670; 28,796; 30,001 | 14.4; 13.6; 15.5 |
| Without redundant reports | 16; 16; 16 | 6.8; 9.1; 7.1 |

Only two things are compared with an instance's roster version: the version that took a still listed gateway off the roster, and that of its service's fault.
Control now commits `RosterApplied` only if it passes one of them. A query that bypasses the roster would need a new field, which instances of 0.2.0 would not answer.
The views and answers remain, and are the other half of the CPU time. **The run with two million connections was not repeated with this change.**

The soak was repeated with it, at `d3406ec` on another machine with 16 vCPUs. It was valid and passed every gate: 57,280 moves without a retry, 21,426,923 handovers,
no unplanned reset, and a stall p99 of 57 ms. The gateways grew from 284 to 290 MiB between minutes 6 and 30.
