# Revisions, trials and rollouts

## The problem

In 0.1.0 a definition had one command, and every new process used it. A move counted as a success at
activation. With a build that restored its state and died a second later, `reshuffle` ended 200 of 200
services and exited with 0. The reshuffle policy would have done the same with nobody watching. The
reverse failed too: after an update whose build could not restore, the healthy build could not be evacuated.

## Which build a move starts

The definition stays the latest revision, and the record keeps the older ones that something refers to.
Each move has a goal: keep the running revision, use the latest, or reach a named one. The defaults of
these fields describe a map of format 1, in which running and latest are the same.

`move`, `reshuffle` and `service restart` still deploy, because the released documentation says so.
Making only `rollout` deploy would have been a simpler rule, and would have silently broken those scripts.

## Noticing a replaced program

The documented upgrade overwrites files, so revisions alone leave the policy free to deploy a bad build.
These options were compared by reasoning. Only the last was built.

| option | verdict |
|---|---|
| Compare the file's change time with the holder's start. | It looks at the source's host, but the target's file is the one that runs. A reinstall of equal bytes, or a clock step, is a false alarm. |
| Agents poll their holders' files. | The same wrong host, and a move can start between two polls. |
| Agents keep a copy of the old program. | It would allow a true rollback, but a script needs its whole tree, and the target's host may never have had it. |
| Report a digest before every launch. | Correct, but it adds a commit to every move of a storm. |
| The view carries the expected digest, and the agent reports only a difference. | Chosen. A tried program costs a few `stat` calls and no commit. |

After a difference, the map decides before any process exists: approve, requeue behind the canary, or
turn the move into a readdress. The digest is CRC-32 and length, since it guards against accidents and
whoever can write the file already runs the code.

Hashing every file that an argument names was rejected: a database or log argument would make the
service untried forever. The price is a heuristic, with `SPLICE_PROGRAM_FILES` for the rest. A file that is
replaced between the check and `exec` is missed too. Both gaps fall to the rule for tried builds below.

## Stages

One batch size for a whole operation is not enough. If it deploys two changes and the canary has the good
one, the next batch can hold four services with the bad one. Keying batches by the whole revision fails the
other way: each service has its own `--room=N`, so each would be its own canary, all at once. A trial
therefore needs room in up to three batches: the operation's, that of its *edit* (the arguments and
variables that differ), and that of its program.

A trial passes only on a heartbeat from after its minimum time. Passing on the absence of bad news would
promote a canary that was paused a moment earlier, and would let a new leader promote one that it has never heard.

Halting and starting the rollback happen in the commit that records the loss. A separate decision would
leave a gap in which the next batch is admitted.

## Tried builds

A tried build is not staged. Ending a watch for each target would cost a commit for each move, so the
service only notes its activation, and one decision finishes the operation. The command thus returns 2 s
after its last move. Without that wait, a small evacuation would exit with 0 before its targets died.

Halting at the first exit was rejected: among thousands of services, some unrelated crash always follows
some move, and the policy would stop daily. Any exit fails the command, and three halt it.

## Rollback

An automatic rollback leaves the failed revision pending, because the halt may have been a host's fault,
and the definitions were confirmed as saved. Only `rollout undo` discards them. Without selectors it
covers the latest deployment, since "every service that has a previous revision" would revert old ones too.

## Measurements

With 40 services and a build that dies after 1 s, `reshuffle` now loses 1 service and exits with 1.

`splice reshuffle` of 500 idle ledgers on `splice dev --hosts 10`, release builds run alternately, on
32 cores that other work kept at a load average of 60 to 85:

| measure | 0.1.0 | with revisions |
|---|---|---|
| Until the last move is finished, s | 3.19, 3.15, 3.17, 3.24, 3.10, 3.08 | 3.20, 7.22, 3.25, 3.14, 3.05, 3.05 |
| Until the command returns, s | 3.22, 3.20, 3.19, 3.26, 3.12, 3.10 | 5.27, 8.60, 5.36, 5.13, 5.04, 5.05 |
| Commits | 2,901 to 2,971 | 2,786 to 2,997 |

The medians of the moves are within 1%, since pacing sets them. The run of 7.22 s is unexplained. The
machine was saturated, and it did not recur in the next four. A first comparison of a debug build with the
released binary suggested that starts had become three times slower. Release builds showed no such difference.

## What remains

An upgrade of 4,000 services has seven batches of 10 s. Instances
that an agent of 0.1.0 started have no digest, so their first move is staged even if nothing has changed.
