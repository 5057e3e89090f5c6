# Starts that find a failed program

**Problem.** A revision names paths. An operator overwrote a program, its canary died, and the rollout halted. Then another service of that
program crashed, and restarted with the failed build. So did the canary itself, a replica, and the target of a move after SIGTERM.
A fixer of rollouts, a model, found it in release 0.4.0, which listed it as a known issue.

## The default: withhold the start

Control decides, because only it knows which programs have failed. It never approves the digest that the agent reports.

| option | result |
|---|---|
| Start it, as in 0.4.0 | One crash after another deploys the failed build, with no trial. |
| Let the instance wait while its agent polls the files | No other host is tried. An agent of 0.4.0 never polls, and the start timeout would quarantine a healthy host. |
| Count it as a failed start | The same quarantine, a backoff of up to 30 s after the files are back, and a false crash loop in `status`. |
| Stop the instance, and try the hosts in turn | Chosen. The first round has no delay, which covers an incomplete installation. Then one start is tried each second. |

**Cost.** One canary's death, even by an unrelated kill, keeps every crashed service of that program down until an operator acts. A holder that
got SIGTERM loses its state if nobody does within its timeout. Release 0.4.0 moved that state to the failed program, which had
just lost another service's.

Three cases were found only by following each command that `status` could name:

- A rollout's move waits for a holder, so `rollout start` did nothing for a service that was down. A queued rollout now permits the first instance,
  which is put on trial. If that dies too, the start is withheld again.
- A rollout of a *corrected revision* must not permit the old revision's failed files. Its revision is applied first.
- A move remembers the digest that an earlier attempt found. If that has failed since, the agent would see no difference, and ask nobody.

A service that already runs the program keeps it, and a new service has no other. A replica that started before the failure is
still promoted, because the alternative is the loss of the state.

## The kept program

Withholding costs availability, so an agent starts the old program where it can be sure to have all of it. The options were compared by reading.

| option | result |
|---|---|
| Keep the files that the scan of imports finds | A program also opens files by computed names. Old modules beside new assets are a third build that nobody has tried. |
| The same, if nothing else beside them has changed | It misses `/usr/share` beside `/usr/bin`, and any log file beside the program defeats it. |
| Keep a native executable by a hard link or a descriptor | The same for its assets and plugins. A link also changes the file's `ctime`, so every agent would hash it again. |
| Copy a declared directory, and start it at the copy's path | Virtual environments and wrapper scripts contain absolute paths, which lead back to the failed files. |
| Copy a declared directory, and mount it over the original | Chosen. Every path means what it meant before. Only a service that declares one pays for a copy. |

The mount needs no privilege: an agent that may not create a mount namespace creates a user namespace first. A forwarded server's mounts are
prepared in another user namespace, which its sidecar must own, so it is left out.

The copy is made after the start, and is not synced. Its checksum is verified after the copy and before each use, as are the program files outside the
directory. The checksum is the CRC-32 and length that identify every program. It guards against accidents. Landlock keeps instances from writing to the
copies, so SHA-256 would add nothing, and would read every file a second time.

Agents do not fetch copies from each other. Control instead tries the hosts that have run the service right after the first withheld start. After SIGTERM
that includes the holder's own host. In a host's shutdown, only another host that has run the program helps.

## A copy without a declaration

The table above rejected the files that the scan finds, because old modules beside new assets are an untried build. That compared them with the wrong
alternative. For a restart, a replica or a holder that is about to exit, the alternative is no service, no protection or a certain loss. The options were again compared by reading.

| option | result |
|---|---|
| Always prefer the kept copy in automatic starts | An operator who repairs a crashing program in place would never see the repair start. |
| Use the partial copy in every move | A healthy service would risk its state in a move that can be refused. |
| Copy every file, interpreters too | About 100 MB for Node on each host and for each program, for files that a deployment does not replace. |
| Copy the other known files, and use them only in starts that cannot be refused | Chosen. Each file that differs is mounted over the failed one, so a deleted file still withholds the start. |

**Tests.** `failed_builds/withheld_starts.rs` in `splice-map`, and `tests/test_failed_programs.py`.
