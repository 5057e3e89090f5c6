# The engine replaced a server's own `SO_REUSEPORT` program

An independent tester, a model, found it. A UDP server selected its worker by a datagram's first byte. Without any move, the datagrams for workers 0 to 3 all reached worker 3. Release 0.5.0 did not do that.

**Cause.** The engine attached [its fixed hash](../image-udp-groups.md) at each change of a group's size. A group has only one BPF program.

**Fix.** Before a server's call attaches or detaches such a program on a UDP socket, the engine detaches its own from all groups, and attaches none again. Tracking single groups was rejected: the call may precede the `bind`, and that option refuses a move anyway while its socket is open.

**Test.** `own_reuseport_program_selects_the_socket` in `crates/splice-image/tests/images`.
