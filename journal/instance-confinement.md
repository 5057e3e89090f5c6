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

## Other paths to the agent's files

The ruleset withheld the agent's files by path, and granted every sibling. A state directory that is bind-mounted from a data
disk is also visible below that disk's mount point, which was such a sibling. Each launch now reads `/proc/self/mountinfo`, and
withholds every alias: mounts of a protected path, of its ancestors, and of anything below it.

Landlock has no right for `chmod`, and instances share the agent's user. A mount namespace for each instance would close that,
but without root it needs a user namespace, in which other owners appear as `nobody`. A seccomp filter would forbid `chmod`
everywhere. The agent's unit mounts the key read-only instead. That has passed `systemd-analyze verify`, and has not run under a
booted systemd; neither has the shutdown unit.

## Files of a service that has left

A service that returned to a host read the files of its earlier stay, and so silently went back in time.

| rule | problem |
|---|---|
| Outdated if a later holder ran elsewhere, by a stamp of the epoch on disk | A power cut before the stamp is synced makes a current directory look outdated. |
| The same, by a field in the map | After a takeover the old directory may be the only copy, and the operator returns to that host for it. |
| **Outdated once the holder has released the service, and no other instance on the host uses it** | Chosen. The state went with the move. A takeover keeps the files. |

The directory is renamed and not deleted. A restarted agent can adopt a retiring source before the holder on the same host, so only a
new launch, or the last exit, renames it.

The first version deleted the earlier `previous` directory at the second departure, so a reshuffle policy erased every replay and report
within two visits. Keeping each stay apart would grow without bound. The earlier files are now merged in, and only those with a newer
version of the same path are lost.

`--stop-instances` first signalled each process group. A wrapper script without `exec` died of that, and its exit ended the instance
before the move. Only the processes that catch SIGTERM get it now, if the group has any.
