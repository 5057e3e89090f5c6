# The simulator's oracles accepted slow and needless failovers

A reader of the project's history, a model, found that adaptive timeouts had loosened two checks. Two later fixes loosened two more.

| check | before | now |
|---|---|---|
| A failover's duration | 1.5 s, plus whatever the instances had added to their timeout | 1.5 s. Only a holder that can send but not receive gets the addition. |
| Twelve delay spikes with control cut | Five replacements | Four, and none in a spike below 200 ms |
| A promotion after a query | Unchecked | The replica must be live. If the holder reaches control, no gateway may have had a path to it. |
| `handle_abort` after a pending `poll_freeze` | Allowed at any time, so an SDK that never waited would pass | Allowed only after the freeze timeout, or when replication ends |

Of 7,000 fresh seeds, one then missed 1.5 s by a few milliseconds. At the longest timeout, an instance waited 275 ms for its peer's acknowledgement of a
query. That is now 208 ms, which is the cost. Two seeds counted the redirecting source of an earlier move as a replacement, so the check now counts only new instances.

**The remaining addition.** A holder that can only
send took up to 2.0 s with timeouts of 1 s: its checkpoints restart the replica's timeout, so the two timeouts add up. Meeting 1.5 s needs timeouts of about 0.5 s, which
[congested networks](../replica-congestion.md) exceed, and each needless failover leaves a service unprotected. P9 states about 2 s for this case.

**Seed 14 of `--move-faults`** had objected to a deferred promotion. Its holder lost every data path from 12.3 s to 19.7 s, and was replaced at 17.7 s, so the failover was
needed. The old check counted the holder's path to control as a reason to keep it.

**Test.** The simulator's own, and `checkpoint_that_waits_for_a_timer_lets_it_run_and_keeps_the_replica` for a pending `poll_freeze`.
