# Gateways with delayed control traffic

## Problem

With 3 s of delay each way, a gateway had not learnt of a new service after 60 s. It left its watch
stream after 2 s of silence, at the start of the delay, and a new one takes two round trips, or 12 s,
against a timeout of 3 s. Its heartbeats timed out too. So it confirmed no fence, and after 300 s
control would have removed it, which resets its clients.

## Options

| option | outcome |
|---|---|
| Longer timeouts, or ones that double | Not built. After a partition, a call would wait on connections that are deep in TCP's backoff. |
| Overlapping heartbeats that are never cancelled | Not built. In an outage each of them retries, which multiplies the load on control. |
| Keep a silent stream until its replacement has opened | Built. Under a constant delay, the keepalives resume first. |
| After a timeout, one call with a 90 s timeout beside the short ones | Built, for watches, registrations, reports and heartbeats. It passes the same retry gate. |

The long call has its own connection pool. Otherwise a short call takes its connection, times out and
closes it, and each heartbeat pays for a handshake.

## A delayed gateway is not live

Its heartbeats arrive once per round trip, so it would alternate between live and silent. While live,
it would keep each released source waiting for its confirmation, and with it a spare address. So such a
heartbeat is marked `is_delayed`. It confirms fences and defers removal, and nothing else waits for it.

## Result

In `test_delayed_gateways_follow_the_map`, one gateway keeps its stream, and the other opens a new one
under the delay. The test takes 19 s. Past 15 s of delay, control's handshake timeout of 30 s ends new
connections. Agents get the same watch and reports, but a delayed host still counts as silent.
