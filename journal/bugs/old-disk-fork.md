# A disk from before the cluster grew started a second control cluster

Found by an independent tester of the operator's tools, a model. The founder of a cluster that had grown from one node
to three was installed again from its directory. It elected itself, acknowledged a write, and kept disagreeing with the
others.

**Cause.** The disk names no other member, so every member had answered.

**Fix.** When `splice init` adds control nodes, it records them beside the founders' unused disks, whose first start
then waits for them. For any other copy, nothing on the isolated node differs from a cluster of one. It exits and
discards the disk as soon as a peer shows a later leader or log. An earlier attempt required every node of
`control_addresses` to answer, which left a shrunk cluster without a quorum after a reboot.

**Cost.** None.

**Test.** `disk_from_before_the_cluster_grew_leaves_no_second_cluster`.

## The remainder, for a copy that no member reaches

Such a copy still accepted writes after its delay of six election timeouts. The argument that nothing can be done assumed that a
sole member must start unasked, whatever its configuration says.

| option | cost |
|---|---|
| A key `is_single_member`, false by default | Every cluster of one node stops at its first reboot after the upgrade, unless its operator has set the key. |
| The same key, true by default | It is unsafe by default. |
| A file outside the data directory that records the growth | The configuration directory is read-only under systemd, and a reinstallation deletes it. |
| A sole member waits for every other entry of `control_addresses`, and `member add` requires the entry | A shrunk cluster waits after a reboot, until the list is corrected. |

The last one is the earlier attempt, and the choice. Waiting costs time and not writes, `status` now warns before the reboot,
and a reload ends the wait. A name that resolves to all members does not count as an entry, because such records omit
members that are down. If the configuration is restored too, only the earlier delay remains.

A retest found two costs of that choice. The refusal broke the procedure of release 0.4.0 for adding a second member. So the third
option came back as the first resort: the node writes the record where it can, and refuses only where it cannot. A node that
becomes the sole member records that too, so a shrunk or recovered cluster needs no edit of its list either. And a sole member whose entry was a proxy's
address waited for itself for good, because answers were matched by the advertised address. They are now matched by the dialled one.

That record reopened the fork. It could say "still alone", and a copy of the whole machine restores it with the disk, so the node
skipped the wait for nodes that its configuration did list. Evidence that is restored with the disk may only add waits. The record
now names the second member, and the entries that were listed when the cluster shrank, and never says that there was no growth.
It also compares the index of the membership entry, not of the last entry: a disk copied between the record and the new member's
entry had a longer log, and did not wait.

The entries that were listed when the cluster shrank broke that rule again: they removed a wait. A copy of the machine from between an
override and the regrowth acknowledged a write without a quorum. The record now has only the second member. The cost is the one in the table:
a cluster that stays at one node needs an edit of its list before its next reboot, as it already did under systemd.

**Tests.** `copy_of_the_whole_machine_waits_for_the_listed_nodes`, `copy_of_the_whole_machine_from_after_an_override_waits_for_the_listed_nodes`, `isolated_disk_of_the_only_member_accepts_no_write_and_then_rejoins`,
`growth_record_exposes_an_old_disk_whose_configuration_lists_no_other_node` and
`only_member_does_not_wait_for_an_address_that_forwards_to_itself`.
