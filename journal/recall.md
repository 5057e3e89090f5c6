# Recalling a service from a lost target

**Problem.** Every move had a window in which one crash of the *target* cost a healthy source's state ([the bug](bugs/unreplicated-target-death.md)).
The likeliest crashes in it are caused by the move: a new build's activation hook, or the resumption of an image.

**Rule.** The source may resume if the world cannot tell that the target ever ran. Gateways decide that. Input from the target *had an effect* if it advanced
a tunnel's received or acknowledged position, created, dropped, raised or reassigned a tunnel, announced a finish, or attached an outbound session. A bare `Attach` had none.

## Options

| question | options | choice |
|---|---|---|
| When does control hear of the release? | At once, as before, and a recall undoes the completed move. Or only after the target has survived. | Later. Undoing would have had to reverse the `Retire` directive, on which agents of 0.5.0 start a kill timer and archive the directory, and the trial, the deployment and the API's answer. Now a recall is an aborted attempt. |
| When does the source discard? | After some seconds. When a gateway has accepted something. When the target says so. | When the target says so, on the transfer's connection. A timer would add seconds to each move, and an idle service's gateways never accept anything. Nothing waits for that record, so the pause gains no round trip. |
| Does the source pin its state for control? | A further exchange, or none. | None. A source that is named without its state exits, which is the takeover that would have happened anyway. |
| What fences the target? | A new field in the route, or the source as the holder of a new epoch. | The new epoch. Gateways of 0.5.0 follow it too. They give no answer, which counts as accepted. The source takes no `Attach` as evidence, and waits for `recalled_epoch`. |
| Recall at once when the source hears nothing? | It would save the 6 s of failure detection. | No. If only the path between the two is broken, the fence would cost a healthy target its state. Control asks the target, and any answer completes the move. |
| Who may answer for a gateway? | Pass the epochs on in upgrades, or distrust a young process. | Distrust. A restart changes the roster. After an upgrade the leader trusts a process only if it saw it alone before the move's admission. |

## Surprises

- **Fencing tokens.** A target that dies in its hook may have stored its epoch, and a database then rejects the resumed source. Running `handle_activate` again would
  start a service's background tasks twice. So the source's epoch rises before `handle_abort`, and control at once moves a service with hooks to a new process of the running build.
  A service that cached its token may see rejected writes for the time of that start. If that move fails too, it keeps the old token until its next one.
- **Locks.** `handle_stop` now follows the target's hook. A hook that waits for a lock which the source frees there would deadlock, so the target announces its
  activation first, and the source discards after half the freeze timeout.
- **A fenced target can still confirm.** Once the source has asked control, [only control's view ends its retention](bugs/fenced-target-confirmation-discards-state.md).
- **A dying sidecar reset its clients,** which is an effect. It now leaves them alone until it has confirmed.
- **Evacuations.** The simulator found in 3 of 1,500 seeds that a target had confirmed a tunnel's reassignment, so the resumed source did not know the new gateway. That is an effect now.

## Costs and limits

- The target writes two more records of 17 bytes, one of them in the pause. A library's child gets one more `Ping`. Control commits no more than before.
- The source's `handle_stop` and the move's completion wait for the target's hook, for at most half the freeze timeout.
- Under load, a sidecar acknowledges input within milliseconds of its activation. A crash in a library's hook is therefore survived only if no client has sent meanwhile.
  Withholding input until the hook's end would add a round trip to the child to every pause.
- An image that shares its directory with its target is not recalled. The target may have changed the files.

## Checks

The model has 8 seeded bugs, and finds each. `splice-sim --recalls` kills, pauses or cuts off targets around their activation, beside upgrades and restarts of gateways.
At a recall it rolls its record back to the source's state, and fails if any client has seen the undone part. With gateways that always deny an effect, it does fail.

## Open: the fault matrix

Of the 158 cells at the steps `release` and `resume`, three fail `check_single_holder`: a long `partition` or `drop_outbound` of the target, and a long pause of its host.
The target activates, and control recalls the source. Both then run service code in one generation, the target behind its fence. A takeover has the same overlap, but in two generations,
which that check allows. The checker has not been changed, because it would first need proof that no client has seen the fenced target.
