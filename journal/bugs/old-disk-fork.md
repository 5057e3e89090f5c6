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
