# A shutdown is an evacuation with a deadline

## The problem

Release 0.4.0 listed five known issues about shutdowns, and four of them lost a service that could have moved. They were the remainder of
a chain of point fixes, in which each fix caused the next bug: [a hung start](bugs/shutdown-waits-for-hung-target.md),
[a slow start taken for hung](bugs/shutdown-abandons-slow-target.md), [a spare target that slowed the first](bugs/spare-target-loses-healthy-service.md),
and [starts that overloaded a host](bugs/simultaneous-signals-overload-target.md).

All of them tried to fit a retry into 25 s, which forces a choice between "hung" and "slow" before either can be known. But the 25 s were our own.
`agent --stop-instances` started them with its SIGTERM, although its unit allows 600 s. Control also assumed them whatever the holder's option said.

## The decision

**The command asks control for the moves, and keeps SIGTERM for the end.** A shutdown's move is retried until its deadline, and is never forced.
The command polls each instance's state, and signals only near the deadline or when nothing can move. The same query tells it whether a failover
kept the state, which only control knows.

**A holder reports its deadline.** The scheduler compares it with `start_timeout_ms`, and with no measured start time. Below three such timeouts a move
exceeds every budget but the target host's. Below one it exceeds that too.

**Under an agent, the default termination timeout is 80 s.** The 25 s were chosen for Kubernetes' 30 s. On a host with an agent, the signal that
follows is systemd's, after 90 s. With 80 s, the ordinary retry does what the spare target did.

This deleted the scheduler's choice of spare targets and its estimate of start rates. The map still applies `LaunchSpareTarget`, because logs of
version 4 must replay.

| case, on real processes | release 0.4.0 | now |
|---|---|---|
| A program needs 12 s, and its first target hangs | lost | moved |
| A target needs 20 s, on a host with room for one instance | lost | moved |
| A replicated program waits for a lock on its replica's host, where `restore` fails | lost | moved at the second attempt |
| 9 holders get SIGTERM, and each start waits 13 s | 1 lost | all moved |
| A failover loses nothing | status 1 | status 0 |

| case, in the map's tests, after SIGTERM from outside | 0.4.0, at least | now |
|---|---|---|
| 24 starts that each need 1.4 s of one resource | 16 moved | 24 |
| 16 that need 2.8 s | 8 | 16 |
| 60 that need 0.5 s | 45 | 60 |
| 24 that each wait 20 s, with a timeout of 25 s | an expected failure | 24 |

## Options that lost

| option | why |
|---|---|
| Run `host evacuate` from the command. | It cordons the host beyond the reboot, needs an operator's key, and gives up after three attempts. |
| Keep 25 s, and start every target at once. | By calculation, 24 starts of 1.4 s then all end after 33.6 s, so all are lost, where 0.4.0 lost 8. |
| Keep 25 s, and start 8 first and the rest a little later. | Starts that wait 20 s must begin within 4 s. No competing start has ended by then, so nothing tells the two kinds apart. |
| Use the target host's CPU load to tell them apart. | It does not show a disk or a lock, and it is one more guess. |
| Send SIGTERM once three attempts have failed. | SIGTERM forces the move, which closes the streams of a service that is only busy for a minute. |
| Send SIGTERM after 10 s without a quorum. | This was the first choice. An outage of control over 90 s then lost every unreplicated service of the host, with 510 s of the timeout unused. |
| Have the scheduler refuse a blocked move after 10 s. | A move knows only how long it has been queued. One restart of a target's agent would end every move that had waited for a budget. |
| Put the deadline in heartbeats. | A supervised instance sends none, and a new leader would lack it. |
| Store `InstanceRole` in each instance. | The route and the replication record already name those instances. A second copy could disagree, and older snapshots would need it derived anyway. |

The plan was to delete the pacing of signals too. It stays for control of release 0.4.0, where only SIGTERM starts a move: 28 services whose starts each
took 1.2 s of one lock all moved with it, which 25 s could not have covered. With a new control node, the command of either release moved all 28 too.

## Costs

- A service that refuses every move, or control without a quorum, holds a reboot up for 555 s before it is forced.
- If no other host is available, a shutdown takes 90 s instead of 25 s. A cluster with one host stops at once.
- With a timeout under 30 s, as in programs of release 0.4.0, a SIGTERM from outside leaves no retry after a hung start, and starts all targets
  after 2 s. Release 0.4.0 saved a fast program from a hung start, and part of an overload. `--stop-instances` avoids both. A spare target has [since returned](bugs/short-deadline-has-no-retry.md) for the hung start.
- Starts that compete and still wait 30 s before the deadline all begin then, and can make each other miss it.
- The sidecar's report of its child's exit has no `ExitCause` yet, so control infers that one from its text, as for release 0.4.0.

## Tests

`tests/map/deadlines.rs` in `splice-map` has the hung starts of 9, 12 and 19 s that release 0.4.0 had deleted.
`tests/test_shutdown_moves.py` has the former known issues.
