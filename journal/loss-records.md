# One record for every loss

## The problem

An operator's trial, by a model, forced the evacuation of an unmodified server. Its counter restarted at 1 and its client was
reset. The command printed "1 of 1 moves completed" with exit status 0, the generation stayed, and neither the audit trail nor the
alert showed anything. Four more findings had the same shape: each path that lost something kept its own records, or none.

| path | what it lacked |
|---|---|
| A holder crashes, is cut off, exits after SIGTERM, or is missing from a restore | Nothing. |
| `service restart`, `--discard-state` | The metric, and so the alert. |
| A forced move of a service that refuses moves | Every record but the close log. |
| A forced move that closes blocking clients | Every record. The close log said `finished`. |
| A gateway crashes | The audit trail. Its count lived in the leader's memory. |

All now pass through `Cluster::record_loss`. A deletion, a finish and a drain are not losses, and keep their own close reasons.

## A forced move without state

| option | why not, or why |
|---|---|
| Keep the handover, and flag the release | The generation would stay, although it means "the state's lineage has broken". A source of release 0.4.0 sends no flag. |
| Keep the handover, and raise the generation at its commit | Gateways would reset, a second time, the clients that had reached the new process. The target has its generation from its launch. |
| Fence at once, and launch as after a crash | Clients wait for the program's start, and a program that does not start has already cost the state. |
| Launch the target for the next generation, and fence when it is ready | Chosen. It needs no change of the instance, so it covers running ones of release 0.4.0. The fence is the takeover's own. |

The source's `NoSnapshot` path is gone. A refusal that appears only during an attempt costs a second target, because the first was
launched for the old generation. A refusal by a target of the same build is first tried on other hosts.

The first design let control choose a takeover from any refusal that it knew. A blocker may have ended a second ago, so that would
have discarded state that could move. Only a permanent refusal, or the source's answer to this very move, decides.

The first version exited with status 3 after such a loss. That stopped every `evacuate --force && reboot` that followed the manual
of release 0.4.0, at the moment when the loss had already happened and only the reboot was left. It also made the test harness
accept two statuses. `--force` is the operator's consent, so the status is 0 again. The result names each loss, and a warning goes to stderr.

## What only the leader knew

Blockers, stalls and the clients of a lost gateway came from heartbeats and reports. A dry run is a logged command, so it could not
see blockers, and an election changed the other two. Asking the leader in each read would have fixed only the first. The scheduler
now commits all three as batched measurements. A blocker costs a write when it starts or ends, and at most one in 5 s when its text
changes. It expires after 10 s without a report, because the report of its end is sent once.

Replicating every reset count was rejected: clients reset all the time, so an idle cluster would write each second for each
gateway. A gateway that fails together with the leader therefore has no count. At first it had no record either, although one machine
often runs both. A new leader now records each gateway that falls silent or restarts before its first report, without a number.

Moving the stalls into the map caused two faults. A stall that lacks the freeze was stored before the source had reported that
freeze, and read 5 µs in place of 705. It now waits for that report. And two fields had left the messages between control nodes, so
the dashboard answered 500 on every follower whose leader was of the other release.

## The close log

The gateway logged its tunnel's stream id, and not the service's. Deriving one from the other would have changed the ids that
services store. The instance now sends its id in a frame that waits for the next write. `since_move_ms` came from the last switch of
the holder and `move_id` from the last grant. They are now logged together only if their epochs match.

The new frame changed the simulator's schedules. No promise failed, but 2,000 seeds then had 18 fences of a live holder in place of
22, below the coverage floor of 21. The next 8,000 seeds had 97 with the frame and 111 without, which is within the noise of such
counts. A floor that close to its mean fails for about one change in seven. Counting over 4,000 seeds halved the floor, and was
undone. A tenth of the seeds now end with a round that cuts a holder's host off amid random faults, which gives 156 in 2,000 seeds.

## Addresses without agents

Two pods with a fixed port alternated between two addresses under the policy. The example now uses port 0. Refusing such a join
would leave the service on one address for good, and choosing another port would override what the operator's firewall expects. So a
fixed port stays, and `status` lists the reuse.
