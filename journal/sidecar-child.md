# The lifetime of the sidecar's child

## Problem

The child shared the sidecar's process group. SIGTERM to that group killed the child, and its state,
while the sidecar was asking for a move. A separate group fixes that, but the agent's SIGKILL to the
sidecar's group then misses the child. The sidecar had also never killed more than its direct child.

## Options

| option | covers | cost |
|---|---|---|
| Start the child with SIGTERM ignored | The group signal | A program that installs a handler undoes it, and a forwarded server needs SIGTERM to stop. |
| Parent death signal | The direct child, however the sidecar dies | It misses a server behind `npm start` or a shell script. |
| The sidecar as a subreaper | All descendants, if the sidecar exits by itself | It must reap orphans. |
| A shell that waits on a pipe | The child's group, however the sidecar dies | One small process, and it needs `/bin/sh`. |
| A supervisor between sidecar and child | Everything, until the supervisor is killed | A second `splice` process for each instance, which must relay signals and the exit status. |
| A cgroup or a PID namespace | Everything | Privileges that a sidecar usually lacks. |

We combined the second, third and fourth. What remains is a descendant that has left the child's group
when the sidecar gets SIGKILL. That is left to the agent or the container runtime.

## Timeouts

The sidecar had fixed limits of 30 s to start, applied once to the connection and again to the hello,
and 0.5 s or 5 s to exit. With `stop_timeout_ms = 30000`, a server that needed 1.5 s to save was still
killed when its service was deleted. The agent now passes its two exit timeouts in the environment.
Under an agent the sidecar has no start timeout of its own, because the scheduler enforces one.
