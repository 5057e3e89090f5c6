# Without a replica, a target that dies at its activation loses the state

An independent tester of the known limits, a model, killed a target in `handle_activate` while the source's host was healthy. It is not fixed.
The argument below is a model's. Only the design of the last section was built.

The source's state is usable only if the target has revealed nothing since. `handle_activate` may already send, and write to a database with its epoch.

| design | why it fails |
|---|---|
| Resume the source if control has not heard of the activation | The target may have answered through a gateway that is cut off from control, and died then. Control and the source see the same in both runs. Resuming in the second gives wrong bytes. |
| Gate the target until the source acknowledges the activation | The source's death after its release then stalls the target until control answers, but a granted move must finish without a quorum. A death just after the acknowledgement still loses the state, so the window only moves. |
| The target marks its first turn on its host, and the agent reports an exit without the mark | A dead host reports nothing. For a dead process, the source would get input after its release and after `handle_stop`, which P1 and the SDK's contract forbid. |
| The same, but a third instance restores the source's checkpoint | It breaks no promise, but covers only the death of the process within that one hook. Each source would keep a second copy of its state, and each library would need to report the hook's end. |
| A temporary replica for each move | It doubles each move's processes and copies, and its removal is again a last step. |

Every protocol has a step after which one process has the only usable copy. Here it is the activation, and from then on this is the crash of an unreplicated holder.
With `--replicas 1` the same fault costs nothing.

## Failed attempt: run the hook before the release

A prototype of the sidecar ran a target's `handle_activate` after `restore`, and reported the checkpoint as staged only after the hook.
A Python service stored its epoch there as a fencing token, as the manual advises.

| the target's hook | today | prototype |
|---|---|---|
| Returns at once | Moves | Moves |
| Kills the sidecar and itself | The client is reset | The move aborts and the client stays. The holder has epoch 1, but the stored token is 4. |
| Takes 1.5 s | Moves | The move aborts at the freeze timeout, with the same epochs |

So it saves the state, but an instance that never held the service has acted as its holder, against P1. A database would then reject
the real holder's writes for good, also after a healthy program's slow hook. The prototype was undone.

**Test.** `tests/known_bugs/scripts/unreplicated_target_death_at_activation.py`.
