# A former player reached the next match at its gateway's second IP

**Found by** an independent tester, a model.

**Symptom.** The gateway dropped the player's datagrams at the first IP, and relayed them at the second.

**Cause.** A gateway ignored its own records, because its table is exact. But the table has only the IP that the player had dialled.

**Fix.** It ignores an own record only at that record's IP.

**Test.** `udp_owner_simulation.rs` in `splice-map`, whose players roam over two IPs of each gateway.
