# One datagram to a stopped daemon refused every move

An independent tester, a model, found it. A forced move then lost the state.

**Cause.** The ICMP error stays in a connected UDP socket until its next call, and the freeze refused it.

**Fix.** The error does not move, as if the network had lost that message.

**Test.** `unread_error_of_a_udp_socket_does_not_refuse` in `crates/splice-image/tests/images`.
