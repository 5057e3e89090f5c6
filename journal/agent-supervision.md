# Instances that outlive their agent

## Problem

Control takes an agent's exit report as proof that an instance is fenced. A false report could give a
service two holders. Yet the agent may be killed at any point, and may come back with an empty disk.

## Finding instances again

These were compared by their failure cases, not by measurement.

| source | misses a running instance when |
|---|---|
| The pid in the route map | It has not reported ready. A reused pid also names a stranger. |
| A record of pid, start time and boot id | The agent dies between spawn and write, or loses its disk. |
| A variable in `/proc/PID/environ` | The process overwrites that memory, as Redis and nginx do. It also reads other processes' secrets. |
| A marker file as standard input, seen in `/proc/PID/fd/0` | The command redirects its input. |
| A cgroup for each instance | Never, but it needs root or delegation, which `splice dev` lacks. |

The agent uses the record and the marker together, since their gaps are unrelated. The marker's path
stays visible after the file is deleted. No launch needs an fsync: a power loss ends the processes too.

With the marker only on standard input, `exec service </dev/null` and a lost data directory made the
agent overlook a running holder, which was then replaced. `test_restarted_agent_adopts_its_instance`
reproduces that. The marker is now also descriptor 10. One gap remains: a command that redirects its
input and closes that descriptor too, on a host that also loses the record.

## Smaller decisions

- **A session, not a process group.** When the agent dies, the kernel sends SIGHUP to an orphaned
  group with a stopped member. A paused instance and a killed agent would together cost connections.
- **Files, not pipes, for output.** A pipe breaks with the agent. Rotation is therefore copy and
  truncate, which can lose lines written between the two steps.
- **The group is killed before the report.** Otherwise a dead wrapper script would fence a live instance.

## Cost

`experiments/launch_burst.py` evacuates 500 services onto one host. In nine runs on 32 cores, the mean
time from assignment to process start, certificate included, was 6.7 to 10.1 ms. The evacuations took
4.8 to 6.3 s, as paced by the scheduler. That is outside the pause, so no pool of started processes
was built.
