# Raising a format version only on request

## Problem

Release 0.5.0 adds link frames, checkpoint records and map variants. [The existing rule](wire-versions.md) raised every tunnel to the
highest version that both ends have, and raised the checkpoint's version with it. A tunnel's version cannot fall, because its logs hold
encoded frames that any later holder must decode.

Under that rule, one move to a new program would have been final. That breaks two ordinary cases: the undo of a rollout that also
updates the SDK, and a cluster whose hosts get the new sidecar one at a time, where a service could neither leave an upgraded host nor have a replica
on another. Releases 0.2.0 to 0.4.0 avoided the problem by never raising the version, and hid new meanings in the payloads of
`Credit(0)`, `Skip(0)` and `Ping`. A new kind of stream does not fit into a payload.

## Options for links

| option | cost |
|---|---|
| Raise every tunnel | No move back, also for services that use nothing new. |
| Lower the version for a move, once neither log has a newer frame | A gateway that is silent during the move can log such a frame after the checkpoint. The old target then resets all of its clients. |
| Mark a tunnel when it logs its first newer frame | The same race: the gateway's first such frame can follow the freeze. |
| Raise a tunnel when one end asks, and let only the running holder decide | One round trip before the first newer frame. |

We chose the last. The holder's checkpoint always covers the version that the gateway uses, because a frozen source defers the request,
and a replicated holder's answer waits for its replica like all link output.

The request is a `Ping` payload, not the `max_wire_version` of `Hello`. A gateway keeps its links through a binary upgrade, so
that field describes a process that may be gone. For the same reason a link's version still means the version in use: a gateway of 0.4.0
that inherits a link copies that number to the tunnel.

A replica of 0.4.0 checks no version after `Hello`. It would have stored a raised tunnel, reported itself in sync, and failed after its promotion.
Bit 63 of the log position in `TunnelChanges` makes it fail at once.

## Variants in the map

Until every control node is upgraded, the log must hold only variants that 0.4.0 decodes. The old code had a hand-written match
with a variant count for ten enums. It missed any enum nested deeper, such as `MoveMode`: the leader's own round trip decodes a new
variant without complaint, and only an old follower fails. Now `serde-content` turns the command into a tree, and one table of counts is applied
to every enum in it. An enum that the table lacks has no variant in version 4, so a rename fails the replay test and cannot disable the check. The tree is built
only during an upgrade.

## Evidence

All runs used the real binary of 0.4.0, on a loaded machine.

| run | result |
|---|---|
| The upgrade test: 8 services (Rust, Python, both replicated, and four adapters), with gateways first and gateways last, and one move back | Both pass, in 184 s and 189 s |
| A gateway that raises every tunnel, which is the first option above | The test fails: a service gets no replica of the old program. |
| With that gateway, a move to 0.4.0 and a replica of 0.4.0, under five clients for each of two services | The move aborts with `checkpoint format 3 is not supported`, and the replica is dropped. All 246,340 replies were correct. |
| A leader that writes version 5 at once | The test fails: the old control node never becomes ready. |
| A gateway that is killed and restarted in place of its upgrade | The test fails: its clients are reset. |

The recorded logs of version 4 have 539 runs of 340 tests, in 4.9 MB. All runs would have taken 30 MB, 25 MB of them from four random tests.

## Older releases

An upgrade skips no release, so the code that only talked to running programs of 0.3.0 or older is gone. The rules that replay
their logs stay, and so do meanings in payloads that 0.4.0 still sends. A control node that starts on an older disk writes version 4 with its first proposal,
because every peer that it can connect to reads that version.
