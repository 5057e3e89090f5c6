# One list of problems, and the stall that gateways measure

## Problem

In an incident, `status` and the dashboard of 0.1.0 stayed green. Neither showed a dead control node or a bind
error, and a dead node kept its last figures. The dashboard showed 2 ms for a move that stalled clients for 784 ms.
The page died with its control node, and opened with a certificate error.

## Decisions

The alternatives here were rejected by reasoning, not built.

**The leader builds the list.** If the command and the page each derived it, they would diverge again, and API
clients and alerts would get nothing. It costs one pass over the services for each status read.

**An expired gateway is stored by name.** The map drops its record when any other gateway registers, so the
cluster would have turned green with a gateway dead. The name now stays until it registers or is removed.

**Gateways keep a numbered log of stalls and resets.**

| option | fault |
|---|---|
| Commit them to the map | A storm adds a write for each gateway and move, when the log is busiest. |
| Add deltas to load reports | A hedged call counts twice, a dropped one not at all, and an election erases the incident. |
| Scrape the metrics | They have no label for a service or a move. |
| A numbered log, with the leader's cursor in the reply (chosen) | It needs one small call a second, and a gateway's restart plus an election loses its records. |

**The command serves the page on loopback.** Installing the cluster's root in a browser would let any control
node's intermediate sign for any site. The proxy reuses the client's failover. Its secret is in the path, because
cookies reach every port of a host. The HTTPS link still works, and its page fails over by itself with its session.

## Wrong guesses

- The first test of the stall used a target that took 0.7 s to restore. The screenshot showed 703 ms in both
  columns: the source waits for the restore, so that test could not tell the two figures apart. The gap opens
  only after the release, so a second test cuts the gateway off from the target.
  There the freeze was 0.5 ms and the stall 2,006 ms, in one run of a debug build on a loaded machine.
- The source's release, which carries the freeze, seemed certain to reach a gateway before the route from control.
  At a load average of 74, a move with a freeze of 703 ms showed no stall: a gateway recorded none if the route came
  first, so the slowest gateways were left out. Such a gateway now reports its wait alone, and the leader adds the freeze.
- A moved source exited without waiting for its last report. At a load average of 145, a move finished without
  statistics. The source now waits for that report's commit, for at most 2 s.
- Problems were first sorted by severity. At 4,000 services, the screenshot showed nothing but unavailable
  services, which would have hidden a silent control node, a warning. They are now sorted by kind, causes first.
