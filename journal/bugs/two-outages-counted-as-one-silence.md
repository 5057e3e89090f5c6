# A replica took two short outages for one long silence, and deposed a healthy holder

**Found by** the simulator: about 1 `--replicas` seed in 1,000 failed with "replicas flap under delays" (480, 540, 559, 100867).

**Trace.** The timeout had risen to 1 s, yet the replica asked for its promotion 550 to 650 ms into a spike. A spike of 100 to 210 ms had ended 300 ms before that one.

**Cause.** The first spike lost the replica's idle probe. Only an answer ends the probing, and the next probe was due after half of the
timeout, which was in the second spike. So the time between the spikes counted as silence, although checkpoints arrived in it.

**Fix.** A replica repeats an unanswered probe after at most 125 ms. The timeouts are unchanged.

**Cost.** Up to three more datagrams in a silence, and none at the minimum timeout.

**Test.** `unanswered_probe_is_repeated_throughout_the_longest_timeout`. The four seeds pass.

## A holder whose acknowledgement is late

Seeds 3076 and 3621 fail with "a delay deposed a holder that reaches control". There the private network is stalled, and the holder's
acknowledgement of control's query arrives over 75 ms after the replica's, because several exchanges with control in a row are lost.
The replica has answered by then, and control promotes it. No state or client is lost. Within those 75 ms such a holder looks like a
dead one, so a longer wait would lengthen the stall of every real failover.

A build in which the replica waits 150 ms was tried and undone. Both seeds passed, but 6 of seeds 0 to 299 then missed the simulator's
bound on a failover, against none before. Any finite wait leaves the same race.
The replica now wins it only if [a gateway reaches it](../replica-probes.md).
