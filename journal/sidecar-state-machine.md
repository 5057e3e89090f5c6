# One state machine for the sidecar's child

## Problem

Release 0.4.0 had six known issues in the move hooks of the Python and TypeScript libraries. Two lost confirmed data.
Several of them were regressions of earlier point fixes, which the entries under `bugs/` record.

| symptom in 0.4.0 | cause |
|---|---|
| A failover inside `handle_drain` turned a balance of 100 into 0. | The hook had no hold, because it might wait for clients. |
| An abort left `handle_freeze` half done. | Python cancelled it after 0.3 s, and TypeScript stopped waiting after 3 s. |
| A hung `handleFreeze` stalled a replicated service for 4 s in each attempt. | The checkpoint waited for those 3 s. |
| A forced move stalled clients for a whole copy. | The library withheld input at `Drain`, and could not know when the copy would end. |
| A forced move interrupted a process's first asynchronous handler. | To limit that stall, the library guessed whether a service had such handlers. |
| A forced move stalled clients for 5 s. | A handler waited for the input that the move withheld. |

The bridge tracked its child with 13 booleans, and matched replies by their order and a count of stale requests. The frame
table existed four times, and each library had its own timeouts.

## Decision

- `ChildState` has one phase, two request slots and no I/O. A property test drives it as the SDK does, against a child
  that answers late, fails, and is aborted, in both protocol versions.
- Protocol version 4 has request ids. `Version` carries every timeout. `sdk/protocol.toml` generates the four tables.
- `Quiesce` is a separate request. The SDK polls `poll_prepare` a second time once the target has confirmed the copy. Sending it when
  the bridge's own rounds converge would be too early, because the socket buffers can hold megabytes that the target has not restored.
- Hooks run one at a time, each under a hold, and are never cancelled. Waiting moved to the polled `is_drained`.

Version 3 stays for the libraries of 0.4.0. One function infers its request ids, so the state machine is the same.

## A hook that outlasts its move

A hook cannot be cancelled or split, so something else must give way. These options were weighed by argument.

| option | why not |
|---|---|
| Withhold events until the hook ends, and report a hung service. | A slow hook then stalls every client without a bound, and the health check's takeover loses the whole state. |
| Fail over to the replica, whose checkpoint precedes the hook. | That kills the hook. The next attempt does the same, and a second failover in 60 s is a takeover. |
| Let only checkpoints ignore the hook. | A failover then loses the half-done change silently. |
| **Resume events at the freeze timeout plus 0.3 s, queue `handle_abort`, and fail checkpoints.** | Chosen. Clients can see the hook's intermediate state, as with any asynchronous handler. The service has no replica until the hook ends. |

**Cost.** A `handle_drain` that waits for a client's next request, as 0.4.0 allowed, now blocks the checkpoint that would release the
previous reply. With a replica, two such moves stalled clients for 5.04 and 4.97 s, dropped the replica, and then completed.
With `is_drained` there is no such wait. No library can serve both kinds of hook unchanged: a hook that waits and a hook
that is half done look the same. A hook that never ends now blocks forced moves too.

## A hook must not cost the replica

Tests on a cluster found two faults in that cost. An ordinary move gave up the replica. And after SIGTERM, a hook that never ended first
dropped the replica and then blocked the move, so the service was lost at the termination timeout. Without any move, it would have failed over.

**A holder that must leave now exits when a checkpoint fails or times out.** The replica's checkpoint precedes the hook, so the failover
undoes the hook as a whole. The loop that ruled this out above cannot occur, because the holder had to leave anyway.

For an ordinary move, the hook waits for a client, the client for a checkpoint, and the checkpoint for the hook. One of them must give way.

| option | why not |
|---|---|
| Refuse every asynchronous drain hook of a replicated service. | It is the only complete rule, but it also refuses short hooks that work. |
| Take checkpoints inside a hook that has changed nothing. | The hook may change the state after any later `await`, and Node does not show when it resumes. |
| Cancel every Python hook, as 0.4.0 did. | A slow flush would stay half done. |
| Only abort the move. | The hook goes on, and still blocks the checkpoint. |
| **Refuse the move after 4 s, and end the hook where that is safe.** | Chosen. |

Python withholds events during such a hook, so equal snapshots before and inside it prove that it has changed nothing. Cancelling it then equals
a failover to the checkpoint before it. TypeScript can only abort the signal. A hook that went on still cost the replica, once for each process,
and an overdue freeze hook always did.

**So the checkpoint now waits 20 s for the work of a move, and the replica then takes over.** Both objections to those two options have gone: the failover bounds
the stall, and an exit with the cause `Terminated` does not count toward a takeover. The holder refuses the move after 8 s, so that no attempt repeats the stall.

The cost is time. With a replica, an overdue freeze hook stalls clients until it ends, and no longer for 1.3 s. The SDK cannot tell a hook from a handler that
starts during the move, so such a handler gets the same 20 s, and then runs again on the replica.

## A handler that waits for withheld input

Nothing shows whether a suspended handler waits for I/O or for another client's message. These options were weighed by argument.

| option | why not |
|---|---|
| One short deadline, then an abort. | SIGTERM would lose a service whose handlers always overlap. |
| One short deadline, then interrupts. | It closes the clients of handlers of 3 s, which 0.4.0 keeps. |
| Deliver the withheld input every second. | Overlapping slow handlers then never end together. |
| Inspect what the task awaits. | It is impossible in Node, and a background task may be about to set an event. |
| **Deliver it once after 1 s without progress, and see whether a handler ends at once.** | Chosen. |

If a handler ends in that instant by coincidence, the pause begins early and interrupts the others. The second without progress
makes that rare: a service with many slow handlers always has progress. A service with a freeze hook gets no such test,
because the hook is the declared way to end these waits.

**Cost.** In a service with one handler that waited for input and two that slept for 3 s, a forced move closed all three clients. Waiting
for the remaining handlers would bring back the stall of 5 s whenever one of them waits for an idle client.

## Wrong guesses

- `early_pongs.rs` was expected to go. It serves the input quotas at a checkpoint, and has nothing to do with request ids.
- The TypeScript flag for `Finish` with a status looked like support for old sidecars. The test kit depends on it, because its
  clients answer no Close frame.

## Tests

`tests/test_move_hooks.py` runs both libraries on a cluster. `sdk/conformance/hook_cases.py` and
`checkpoint_cases.py` check the order of hooks in all three libraries.
