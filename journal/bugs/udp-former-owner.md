# A finished match's player reached the port's next owner

**Problem.** A flow stayed with its first service only in the memory of one gateway process. After a restart, or at another gateway, the same
client was unknown, and so reached the next match. A datagram carries nothing but its addresses, so no gateway can tell an old player from a new
one unless somebody tells it.

The options were compared by reasoning.

| option | result |
|---|---|
| Refuse all new flows for an idle timeout after a restart or a change of owner | The next match's players wait a minute, and then seem old because they kept sending. |
| A file of flows in the gateway's data directory | It covers neither another gateway nor a lost disk. |
| Publish a service's flows when it loses the port | The first design. It misses a gateway that is down at that moment, and races with the next owner's first datagram. |
| Ask the old instance for its clients | It has often exited, and forgets a crashed gateway's flows. |
| Keep all flows in the leader's memory | It needs a resynchronization after each election, and loses a dead gateway's flows in one. |
| **Record every flow in the map, and show gateways only the former ones** | The commit that takes the port from a service also publishes its flows, so no gateway can know the next owner without them. |

**Leases.** Exact additions and removals would leak a record whenever a removal is lost, as in an upgrade, and keep that client out for good. Renewing every
flow in each idle timeout would cost 17,000 records a second for a million players. So an open flow is renewed every five minutes, a removal is only an
optimization, and a former flow's lease is two idle timeouts and 10 s. The gateway that hears a former client renews it. That needs a socket, so
every gateway binds the addresses of former flows, even without a URL.

**The incarnation is part of the key.** Otherwise a gateway that a client has left would remove the record of the one that it uses now. A gateway ignores its
own records, because its table is exact and the removal takes a commit.

**Forged sources** must not drive the Raft log. A gateway commits at most four reports a second, each with at most 1,024 changes and 128 more of unconfirmed flows.
A quarter of the map's million records is reserved for services with fewer than 256.

**Cost.** Each flow takes up to three entries in reports, and a former one two in each gateway's watch. The cost to control at a fleet's size was not measured.

**What remains.** A flow is unrecorded for up to 0.25 s, and for as long as its gateway cannot reach control. Delaying its first datagram until the commit would close
that, but no player could then join without a quorum. [Accounts and quarantines](../udp-owner-changes.md) close it instead.

**Tests.** `tests/test_udp_owners.py`, and `flows.rs` in `splice-map`.
