# Alerts

The manual listed eight conditions. None fired when a host's loss restarted 133 services empty, and `max(has_quorum) == 0` has no
value once every control node is down.

| event | first idea | what was wrong | rule |
|---|---|---|---|
| Lost state | `unavailable_services > 0` | A takeover takes seconds, and ends between two scrapes. | A stored count of takeovers. |
| That count | `increase()` | A restarted node reports 0 until it has loaded the map, and the jump counts as an increase. | The maximum over nodes and over a minute, minus its minimum over ten. |
| A gateway's crash | Its close counters | They die with it. | Its last number of connections while it is down, or a fall by half across a restart with no drain and no predecessor. |
| A gateway that is stopped as soon as its drain ends | The rule above | Its last scrape was in the drain or before it, with clients, so a planned stop fired. Heartbeats are fresher than scrapes. | Not if the leader reports it as drained and empty. The rule waits a minute for the leader's scrape. A drain, restart and uncordon that all fall between two scrapes of the leader still fire. |
| A restart between two scrapes that are a minute apart | The rule above | Its two-minute windows hold both samples for under a minute, so `for` never ended. Longer windows miss a gateway that has a shorter history. | A subquery keeps the result for two more minutes. |
| Mass resets | Every reason that the cluster causes | A paced drain closes its clients as `gateway_shutdown`, and so fired it. | Without that reason. A stop with clients left is a gateway that failed. |
| No control node | `max(...) == 0` | No series. | `absent()`. |

The live test accepts an alert that is still pending, so the shipped file runs unchanged, with its `for` of minutes. `promtool`'s unit tests
cover what needs time: a restart's jump, a restart between two scrapes, and that each `for` ends.
