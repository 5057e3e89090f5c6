# Detecting the failure of a holder or replica

## Problem

With 4,000 replicated services, TCP heartbeats took half of a machine's packets, and one lost segment used up the whole timeout
([fleet runs](fleet-runs.md)).

| option | result |
|---|---|
| Heartbeats for each pair of hosts | Not built. 600 agents have more pairs than services, and a paused process needs another check. |
| One-way UDP heartbeats | Not built. A holder that receives nothing would send them forever. |
| Checkpoints are the evidence, and UDP probes follow when they are late | Chosen. A busy pair sends no probe, and an idle one about 17 packets a second instead of 44, both computed. |

An idle replica used 0.38 to 0.49% of a core instead of 0.57 to 0.74%, in three alternating runs on 8 vCPUs. In one run of each of the
14 single faults, replies resumed after 0.20 to 0.33 s.

The timeout is now 1.6 times the peak delay, not 4, and a first expiry does not raise it. That damps less.

## Mistakes

- A holder that won against its replica's request recorded no expiry.
- A late checkpoint of a holder that receives nothing restarted the replica's timeout. Only an answer ends the probing now.

## Failures of the simulator

20,000 seeds passed in each mode without replicas. With `--replicas`, alone and with each other mode, 60 batches of 1,000 seeds each
stopped at their first failure, and 28 passed.

| failure | batches | cause |
|---|---|---|
| Replicas flap under delays | 27 | More than five replacements in twelve cuts. An idle holder sends no probes, so it missed its replica's expiries. Control's query now counts as one: 0 of 8,000 seeds flap, against 6 before and 2 with heartbeats. |
| A request reached its former owner | 2 | Seed 410008278 with `--change-routes`: the simulated gateway took a blocked holder's keepalive for its confirmation of the refusals. The real one compares the answer. The seed passes now that the simulator does too. |
| A silent gateway cannot confirm the fence | 2 | See the promotion in [loss-policy.md](loss-policy.md). |
| A hung replica is not dropped | 1 | See [simulation.md](simulation.md). |
