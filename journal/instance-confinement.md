# Keeping instances apart on a host

## Problem

Instances ran in the agent's directory as the agent's user. Two forwarded Redis servers shared one
`dump.rdb`, so one answered with the other's data. Any instance could read the agent's key. Stopping a
local cluster left Redis running, because members were recognized by their environment, which Redis
overwrites with its process title.

## Options

| option | result |
|---|---|
| A user per service | The agent would need `CAP_SETUID`, a range of ids, and ownership changes on every file. Not built. |
| A mount namespace that hides the agent's directory | Hides exactly what is needed, but takes `CAP_SYS_ADMIN` or unprivileged user namespaces, which distributions restrict. Not built. |
| Landlock | Needs no privilege, and its domains also close `/proc/PID/environ`. Chosen. |

Landlock cannot deny a subtree, so the ruleset grants the siblings of each protected path's ancestors.
The price is that an instance cannot create entries in those ancestors. That is harmless for
`/var/lib/splice-agent`, but a development cluster in `/tmp` would lose `/tmp`, so `dev` and `lab` turn
it off. Siblings are opened with `O_NOFOLLOW`: a rule on a symbolic link's target could cover the key. The
test has such a link, and runs the same probe on an unconfined host, where every access must succeed.

## Descendants

A cgroup would be exact, but needs delegation. Making each instance a subreaper would leave zombies in
services that never wait. So the agent scans `/proc` for three traces: the session, the marker descriptor
and the launch variable. A storm ends hundreds of instances, so retired sources share one scan a second.
After a crash the scan precedes the exit report, because the replacement uses the same directory.

The first version of the local cluster's cleanup knew only the marker and the variable. The test with one
child for each trace caught the survivor.

## Deleting directories

An agent cannot tell a deleted service from a control plane that awaits a restore. It therefore removes a
directory only after the map has not listed the service for a day. Empty directories go at once, or each
host would collect one for every service that ever passed through.

## What Landlock does not cover

Landlock does not restrict `connect` on a Unix socket, and instances share a user. While a sidecar waited for its child,
another instance could therefore connect first and receive the snapshot. Moving the socket to the instance's directory
would not help, and a secret in `Hello` would break released programs. The sidecar checks the peer's ancestry instead.
