# How a control node knows that its disk is current

## Problem

Raft assumes that a disk never goes back. Let A and B acknowledge a write while C is down. If B returns
with an empty or restored disk, B and C elect a leader without the write. openraft documents this
case as undefined. The test `trust_disk_override_starts_even_an_old_disk` skips our checks and shows the loss.

An empty disk is easy to see. An old copy is valid in every respect.

## Options

These were compared by reasoning about which failures they survive. Only the last was built.

| option | cost |
|---|---|
| Rejoin under a new id at every start. | A majority that restarts together never recovers. |
| Ask every peer at every start. | With one node dead, a process restart of a second one stops the cluster until the first returns. |
| A mark on tmpfs, and without it require a log as long as every peer's. | After a power loss on all nodes, honest followers trail the leader, so they count as old and no quorum forms. |
| The mark, and without it an election floor. | After a power loss on all nodes, all must return, or an operator must override. |

## Decision

**The mark holds a transaction count, not the vote and the last log id.** Truncation lowers the last
log id legitimately, and a count only rises. A count alone is not enough: accept an old copy at count
100, then restore the original disk at count 500, and it would pass. So a random history id is
redrawn whenever a disk is accepted without a mark. The mark also holds the kernel's boot id, so it
stays safe in a directory that is not tmpfs, where an unsynced mark could itself be old.

**The floor makes it unnecessary to tell a trailing disk from an old one.** Whatever a node forgot
exists on another member: a vote on the candidate, a committed entry on the rest of its quorum. The
node adopts the highest vote among all members, and votes as if it had the most recent log among
them. The member with that log can still be elected, and then repairs the others. With the floor
removed, `reboot_of_every_node_with_one_old_disk_keeps_the_write` loses the write.

**A node discards its disk only after its new id is committed as a learner.** That commit proves that a
quorum without it holds every earlier entry. Every Raft request names the target's member id, so the
new member never answers for the old one.

## Wrong turns

- The first floor was the maximum over all members' logs, read from memory. Review found two ways to
  block elections for good: a learner ahead of every voter, and a leader's entry that was not yet
  durable. The floor now comes from voters, and a probe waits for the disk.
- The first `--force-new-cluster` appended a one-member configuration to the survivor's log. A
  survivor that trails would then give new meanings to versions and epochs that gateways had seen.
  It now exports a backup, and starts a new log with a restore.
- openraft 0.10.2 mishandles a snapshot that arrives on a shorter log of a later term (fixed upstream in
  da57e448e, unreleased). We reproduced the panic, and truncate that log first with an empty append.
- Stopping the scheduler when the leader's last quorum acknowledgement is old also stopped every
  one-node cluster, because a sole voter gets no acknowledgements.

## Evidence

`SPLICE_FAULT_ROUNDS=12 cargo test -p splice-control history_is` runs nine clients against three
processes through 72 faults: the leader is killed, paused, cut off, rebooted or loses its disk, or
all nodes reboot. A reboot here is SIGKILL and removal of the mark, so it does not test fsync.
Porcupine accepted all three histories, of 16,764, 17,292 and 17,369 operations. With the read
barrier removed, the test fails on a stale read.
