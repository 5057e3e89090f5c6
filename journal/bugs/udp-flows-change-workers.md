# UDP flows reached another worker after a move

An independent tester, a model, found it. With four `SO_REUSEPORT` workers, about 30 of 40 clients lost their session. With `SO_REUSEADDR`, datagrams went to another socket.

**Cause.** The kernel's hash has a secret of the host, and the target bound the sockets in the order of their descriptors.

**Fix.** [A BPF program with a fixed hash](../image-udp-groups.md), and the source's order.

**Test.** `case_udp_sockets_that_share_a_port` in `crates/splice-image/tests/images`.

**Not fixed.** A group that has had a connected socket keeps the kernel's hash, so a move still changes the flows of its unconnected workers. A BPF program could select a connected member, which would then get other clients' datagrams. Limiting it to the unconnected ones needs the kernel's order at all times, and each `close` changes that unseen. That was not built.
