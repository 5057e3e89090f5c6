# Fencing a lost zone

## Problem

In release 0.4.0, the unreplicated services of a dead rack stayed down for good. With three racks, a `fence_command` and one rack
without power, nothing had changed after 421 s, and the command had never run. With one host and a gateway lost, recovery took 6.5 s.

The command was suspended "during an outage", and a lost domain counted as an outage for as long as its hosts were silent. A takeover
had the same test, but with a timeout. Even with that timeout, three hosts an hour are not a zone.

A second fault hid behind it. The leader read the command's output to its end before it waited for the exit, so a script that
started a notification with `&` never counted.

## Options

| option | result |
|---|---|
| Restart after a long timeout | Rejected. A zone that is cut off still serves its own clients, so two instances would serve one service. |
| Lift the hourly limit in an outage | Rejected. The limit exists for the case in which control's own network is at fault, and that looks like an outage. |
| Run the hosts' command after `outage_timeout_ms`, within the limit | Built. The rack of two hosts recovered after 19.0 s. |
| A command for the whole zone | Built, and off by default, because it ends the clients of a zone that is only cut off. |
| Leave it to `host remove --force` and `gateway remove` | Not enough. A zone needs hundreds of calls, and each revokes a key that the node needs to return. |
| One operator command with the same effect as the zone's command | Built: `zone confirm-off`, which `status` names. |

Hosts and zones follow one rule: a takeover waits for the target, nothing has heard any of its processes for their timeout, and the limit
has room. The confirmation names the instances and gateway incarnations that had started before the command, so a zone that boots again
meanwhile loses nothing new.

Three details came from asking what else could still be serving:

- A gateway that is cut off only from control serves other zones' services. Instances report their links only when asked, so the
  leader asks once, and waits 1.5 s.
- A zone with a live control node is not powered off. It might hold the leader that waits for the confirmation.
- A takeover must be recorded as waiting. Otherwise the tick that promotes a silent holder's replica would also fence its zone.

## Both copies lost

When the holder's timeout ended, the map promoted the replica, silent or not, and a second timeout began: 35 s instead of 18.
Now the scheduler waits until the replica has been silent for its own timeout, and then drops it and begins the takeover in one entry.
Dropping it at the holder's timeout would have been simpler, but a replica that fell silent 2.5 s later would lose 2.5 s of its chance
to return with the state. A confirmed power-off of only the holder still promotes a silent replica, which then inherits the timer.

## Simulation

The simulator's cuts isolated each process, so a cut-off zone could not serve itself. A partition now separates sets of nodes.
The faults are a crash, a pause, a partition in one or both directions, the loss of only control, and that of all but control. A quarter spare one node, half take the
leader, and most hit a move.

| run | result |
|---|---|
| 3,000 seeds without replicas: 453 fenced zones, 647 fenced hosts | passed |
| 3,000 seeds with replicas | 11 lost a state |
| 6,000 seeds with replicas, after the fix below: 12,000 zone faults | passed |
| 3,600 seeds with replicas, after adding the zone that keeps only control | passed |

All 11 were crashes of at most about a second. The simulated agent then reported its missing instances as own exits, and a second
own exit within 60 s is a takeover. A real agent reports them as killed, so the fault was the simulator's. The seeds found no fault in
the product.

My first test of the oracle for resets removed the surviving gateways, and nothing was reset: they registered again. It now lets their
tunnels expire.
