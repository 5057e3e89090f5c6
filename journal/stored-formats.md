# Changing the control plane's formats after a release

## Problem

The Raft log, snapshots and backups were postcard encodings of derived structs, many of them the HTTP
API's own. Postcard is positional, so one new API field would have made every released disk unreadable,
and no test would have noticed. A second problem is less visible: the log holds commands, not effects.
A node that applies an old command by a new rule diverges from its old peers, and rebuilds another state
from its own disk.

## Options

| option | why not |
|---|---|
| Keep a frozen copy of the 0.1.0 state machine for old entries. | About 3,000 duplicated lines for a period that lasts minutes. |
| A self-describing version 2, with converters from frozen version 1 types. | A mixed cluster also needs the reverse conversion, so each type exists twice with two converters. Field names would enlarge snapshots that are encoded under the map's lock. Not measured. |
| Upgrade only by backup and restore. | Stops the control plane, which the documented procedure does not. |
| One set of layouts, in which each new field names the version that added it. | Chosen. |

## Decision

- `format/documents` gives storage its own layout of each shared document, as a serde `remote`
  definition. That needs no conversion code, and a new API field fails to compile until it has a layout.
- A `Since2` field takes no bytes in version 1. Derived code has no context parameter, so the version is
  a thread-local that only `FormatVersion`'s methods set.
- Peers learn each other's version by ALPN. The first idea was to use the local map's version, but a
  restarted follower is in version 1 until it has replayed its log, and would have dropped new fields
  from the registrations that it forwards.
- The leader commits one version 2 entry once every member has negotiated version 2. Applying it sends
  the map through a version 1 snapshot. Without that, a replica that ran throughout would keep values in
  new fields that a restarted replica has lost.
- A cached reply remembers its version, so a retry that spans the upgrade is still recognized.

## Evidence

The map's tests were run at the release with a recorder: 79 logs, with the snapshot's checksum after each
proposal. Today's code must reproduce each checksum, which pins layouts and rules at once. The cost is
that even a reworded audit message needs a version check.

## Version 3

The same scheme took a third version, pinned by over 150 logs from the tests of release 0.2.0. Recording them showed one way to diverge.
A leader of 0.2.0 logs the restore of a newer backup and fails it, whereas a newer follower could decode the backup. So a map
now refuses any backup above its own version, with that release's message.
