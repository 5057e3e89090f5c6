# After a move, sockets and pipes belonged to root

An independent tester, a model, found it. A server that had dropped root could not add a `SO_REUSEPORT` listener, and `SO_PEERCRED` named root for its own unprivileged peer.

**Cause.** The engine and the skeleton created them with their own ids.

**Fix.** The owner travels with the socket options, and is set before `bind`. An open memfd or deleted file, whose copy also belonged to root, gets its owner in the same way. The skeleton takes the peer's effective ids for `socketpair`, `listen` and `connect`. The peer's pid and supplementary groups, and the creator of a System V object, still change. Such a descriptor costs one `fchown`.

**Test.** `case_owners_of_sockets_and_pipes` and `memfd_keeps_its_owner` in `crates/splice-image/tests/images`.
