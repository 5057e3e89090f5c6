# Stall baselines

## Problem

Tunnels are worth their complexity only if the simpler ways to move a service stall far longer. Two
were built on the same generator and test service: a relay that dials one TLS backend connection per
client at the cutover, and clients that reconnect through HAProxy.

## Choices

Neither baseline starts a process or transfers state, the relay's backend leg has no client
certificate, and reconnecting clients wait for no backoff and recover no message. All of that favours
them. Three things do not: neither clients nor the relay resume TLS sessions, each backend does its
handshakes on one thread, and the clients' handshakes share the machine.

**Failed first attempt:** 7.8 s for 2,500 reconnects. The baseline's processes shared one session, and
so one CPU share on a busy machine, while each of Splice's had its own. Started like a cluster's nodes,
they took 0.86 s. Proxies now also get the gateways' priority.

## Result

An idle 32-core AMD EPYC virtual machine, HAProxy from Debian 12, 32,000 TLS connections, of which 8
services of 2,000 move at once. Two commits ran alternately, three times each, with one seed.

```sh
sed 's/100_000/32_000/; s/50_000/16_000/; s/= 200$/= 64/; s/services = 25,/services = 8,/; s/= 175/= 56/
     s/count = 25/count = 8/; s/ramp_s = 15/ramp_s = 7/; s/duration_s = 40/duration_s = 8/
     s/drain_s = 5/drain_s = 3/; s/at_s = 10/at_s = 2/; s/repeat = 2/repeat = 1/' workloads/storm.toml > third.toml
splice bench baselines --runs 1 third.toml
```

| Stall p99 at `ae1ed93` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Splice | 30.6 ms | 4.7 ms | 3.5 ms |
| Backend redial | 700 ms (23x) | 713 ms (152x) | 745 ms (213x) |
| Reconnect through HAProxy | 3,899 ms (127x) | 4,014 ms (853x) | 4,162 ms (1,188x) |
| Splice at `43fd56c` | 36.4 ms | 37.1 ms | 44.0 ms |

In every run above 30 ms, connections that did not move were as late as those that did. That delay's
cause was not found. Between the two commits the median time from export to import fell from 3.2 to
0.8 ms; they differ in the test service's copy ahead, the gateways' priority and other changes.
