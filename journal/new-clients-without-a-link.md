# New clients while a holder has no link

## Problem

Random workloads that combined `source_crash` with `control_partition` or `map_delay` reset 11 and 13
clients that had dialled seconds after the crash. Their gateway still had the dead holder's tunnel, and
opened their streams in it. The takeover then reset them, although no instance had seen them.

## Options

| option | outcome |
|---|---|
| Replay unacknowledged streams into the next generation | Not built. Unacknowledged does not mean unseen, and connections must not cross generations. |
| Hold new clients while the tunnel has no link, and reset them after `connect_ms` | Not built. They would not survive a link outage of 10 to 60 s, as they did before. |
| Hold them, and open their streams in the tunnel after `connect_ms` (chosen) | Both workloads pass. |

A holder that falls silent keeps its link for `link_ms`, so clients of that time are still reset.

## Empty tunnels

A gateway that was cut off from control kept an empty tunnel to a deleted service. A new client
joined it at the connect timeout and was still stalled after 30 s, while on a gateway without that
leftover it was reset after 10 s. An overdue client now joins only a tunnel that has streams.
The cost: the first client of an idle service no longer survives a link outage above `connect_ms`.
