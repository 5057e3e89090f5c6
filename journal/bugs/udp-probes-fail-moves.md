# The probes of a UDP group failed every move, and reached the server

An independent tester, a model, found it. With two sockets on `[::]` and one on `[::1]`, each move failed, and the third socket read the probes. Two sockets on a multicast or broadcast address failed too. All moved in release 0.5.0.

**Cause.** [The probes](../image-udp-groups.md) assumed that a fixed loopback address reaches a wildcard group, and only the group's members dropped them.

**Fix.** Every socket of the port drops the probes, which go to a loopback address that no other socket has. A multicast or broadcast group gets no BPF program, because each member gets every datagram. If a probe is impossible or fails, the move logs a warning and uses the order of the binds.

**Not fixed.** That order differs from the kernel's once a member has been closed, so the flows of such a group may change their socket, as all did in 0.5.0. IPv6 has only one loopback address, so this applies to a group on `[::]` beside a socket on `[::1]`.

**Test.** `udp_groups_that_no_probe_reaches_move` in `crates/splice-image/tests/images`.
